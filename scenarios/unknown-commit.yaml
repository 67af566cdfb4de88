description: >-
  The outcome of commits is unknown: replies are errors, lost or false, and the committer dies before and after its
  commit is applied, while an outside client commits too.
duration: 3m
reader: {concurrent: true}
faults:
  - {type: error_after_apply, at: 6s, every: 48s, duration: 3s}
  - {type: reset_after_apply, at: 11s, every: 48s, duration: 3s}
  - {type: success_without_apply, at: 16s, every: 48s, duration: 3s}
  - {type: kill, target: committer, when: commit_held, at: 22s, every: 48s, duration: 4s}
  - {type: kill, target: committer, when: commit_applied, at: 34s, every: 48s, duration: 1s}
  - {type: pause, target: committer, when: commit_in_flight, at: 44s, every: 48s, duration: 4s}
  - {type: outside_commit, at: 7s, every: 5s}
