extends: chaos-maintenance
description: The random faults with a low limit for inline rows, so that an epoch has both writers' own files and combined ones.
cluster: {coordinator_arguments: [--max-inline-bytes=30000]}
