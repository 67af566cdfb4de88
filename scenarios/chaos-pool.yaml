extends: chaos
description: The random faults on a pool of writer processes.
cluster: {placement: pool, standby_writers: 0}
