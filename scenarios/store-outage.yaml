description: The catalog is unavailable for 60 s. The figure is the fault's catch_up_ms.
duration: 2m
faults:
  - {type: catalog_outage, at: 20s, duration: 60s}
