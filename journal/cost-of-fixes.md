# What the fixes of release 0.4.0 cost in speed

`./epochsink bench SCENARIO --duration 30s --seed 71`, alternately on 0.3.0 and on 992af7ff, three times each, on an otherwise idle machine with 32 AMD EPYC cores.
Each cell lists the three runs in order. No run had a violation.

| Scenario | Figure | 0.3.0 | 992af7ff |
|---|---|---|---|
| `steady` | Freshness p50, ms | 849, 833, 806 | 839, 806, 837 |
| | Freshness p99, ms | 1489, 1517, 1448 | 1541, 1423, 1484 |
| | Cores | 1.33, 1.24, 1.15 | 1.26, 1.22, 1.26 |
| `shared-table` | Freshness p50, ms | 864, 842, 840 | 850, 875, 846 |
| | Freshness p99, ms | 1540, 1473, 1453 | 1524, 1546, 1479 |
| | Cores | 2.36, 2.33, 2.39 | 2.62, 2.37, 2.42 |
| `steady-kafka` | Freshness p50, ms | 850, 860, 869 | 847, 873, 845 |
| | Freshness p99, ms | 1420, 1469, 1495 | 1501, 1554, 1477 |
| | Cores | 1.81, 1.79, 1.86 | 1.80, 1.82, 1.77 |

Two medians are above the range of 0.3.0: the cores of `shared-table` (2.42 against 2.36), and the p99 of `steady-kafka` (1501 against 1469).

The runs are too short to show the cost of keeping metadata files for the grace period, or of verifying final rewrites. They do not measure Kafka's peak throughput,
and 992af7ff lacks the later fixes of completeness times and those that followed the testing of the first fixes.

## Again, on f834c4a7

The method and the type of machine are the same. No run had a violation. `steady-kafka` was not repeated.

| Scenario | Figure | 0.3.0 | f834c4a7 |
|---|---|---|---|
| `steady` | Freshness p50, ms | 843, 825, 825 | 833, 811, 829 |
| | Freshness p99, ms | 1522, 1456, 1526 | 1514, 1444, 1515 |
| | Cores | 1.27, 1.26, 1.40 | 1.30, 1.29, 1.26 |
| `shared-table` | Freshness p50, ms | 860, 857, 888 | 819, 847, 862 |
| | Freshness p99, ms | 1501, 1542, 1596 | 1469, 1485, 1538 |
| | Cores | 2.55, 2.58, 2.57 | 2.59, 2.70, 2.69 |

One median is above the range of 0.3.0: the cores of `shared-table`, by 4.7%. The increase is in the coordinator (1.49 against 1.38).

## On 467e795c, after the last fix

The method and the type of machine are the same. No run had a violation.

| Scenario | Figure | 0.3.0 | 467e795c |
|---|---|---|---|
| `steady` | Freshness p50, ms | 858, 821, 820 | 889, 855, 823 |
| | Freshness p99, ms | 1524, 1469, 1431 | 1613, 1546, 1433 |
| | Cores | 1.28, 1.39, 1.35 | 1.56, 1.37, 1.37 |
| `shared-table` | Freshness p50, ms | 841, 870, 833 | 843, 845, 842 |
| | Freshness p99, ms | 1491, 1493, 1477 | 1469, 1530, 1503 |
| | Cores | 2.42, 2.50, 2.49 | 2.82, 2.73, 2.53 |

Three medians are above the range of 0.3.0: the cores of `shared-table` by 9.6%, its p99 by 0.8%, and the p99 of `steady` by 5.2%.
