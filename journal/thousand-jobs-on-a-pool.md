# A thousand jobs on a pool

**Question, which 32 cores cannot answer:** a job with a table of its own costs 33 ms of coordinator CPU a second, so the permitted 1,000 need more cores than one machine has, before any writer runs.
Do 1,000 jobs on 941 tables keep every promise at the fleet's rate, on a pool, through the loss of a zone and an outage of the catalog?
