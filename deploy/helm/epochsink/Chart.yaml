apiVersion: v2
name: epochsink
description: Coordinators, a writer pool, compactors and jobs. Install one release per namespace.
version: 0.6.0
appVersion: 0.6.0
