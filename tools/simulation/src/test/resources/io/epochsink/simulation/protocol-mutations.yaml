# Mutation.java describes the fields.

- mechanism: PREPARED is conditional on the round
  file: JobTransitions
  guard: 'require(Jobs.isInRound(job, round, RoundStatus.ROUND_STATUS_ASSIGNED), "The round has ended");'
  replacement: ''
  test: 'simulation.CoordinatorFailureTest#epochOfAnEndedRoundIsNotPrepared'

- mechanism: PREPARED follows its predecessor
  file: JobTransitions
  guard: 'epoch.getCheckpoint().getEpoch() == previous.getEpoch() + 1 && epoch.getPreviousDigest().equals(previous.getDigest())'
  replacement: 'true'
  violation: 'P4|P6|P7|does not follow'

- mechanism: alignment waits for prepared epochs
  file: Alignment
  guard: 'decision == null && <<job.getPreparedCount() == 0>>'
  replacement: 'true'
  violation: 'P6'

- mechanism: alignment in a new term waits for a read of the table
  file: Alignment
  guard: '&& <<Jobs.isVerified(job)>>'
  replacement: 'true'
  violation: 'P6'

- mechanism: Align waits for the recorded assignment
  file: Alignment
  guard: '<<return new Stay();>> } return new Run('
  replacement: ''
  violation: 'P8|Exception'

- mechanism: Saved waits for COMMITTED
  file: epoch/EpochPipeline
  guard: 'Checkpoint committed = <<context.getJob().getCommitted()>>;'
  replacement: 'Jobs.getLastPrepared(context.getJob())'
  violation: 'P1|announced as saved'

- mechanism: Saved compares the digest
  file: epoch/EpochPipeline
  guard: 'noneMatch(epoch -> <<epoch.endsAt(committed)>>)'
  replacement: 'epoch.number == committed.getEpoch()'
  test: 'coordinator.job.JobCoordinatorTest#epochIsNotAnnouncedAsSavedIfAnotherWithItsNumberWasAdopted'

- mechanism: a round id names its owner's process
  file: JobCoordinator
  guard: '.setIncarnation(<<job.getOwner().getIncarnation()>>)'
  replacement: '""'
  test: 'simulation.CoordinatorFailureTest#roundIdsDoNotRepeatWhenOneBackupIsRestoredRepeatedly'

- mechanism: the window bounds unsaved epochs
  file: epoch/EpochPipeline
  guard: 'unsavedEpochs.size() >= epochs.window.getSize(alignedJob.getSpec())'
  replacement: 'false'
  violation: 'P7'

- mechanism: the window shrinks if commits are not chained
  file: EpochWindow
  guard: 'int chainLength = <<isChainRefused()>>'
  replacement: 'false'
  test: 'simulation.FairnessTest'

- mechanism: new slices wait for the open epoch
  file: RunningRound
  guard: 'if (<<canAddSlices()>>'
  replacement: 'true'
  test: 'coordinator.job.JobCoordinatorTest#newSlicesWaitUntilTheOpenEpochIsPrepared'

- mechanism: only the blocked members of a group are excluded
  file: MemberGroup
  guard: 'return <<hasBlockedMembers()>> ?'
  replacement: 'false'
  test: 'simulation.FairnessTest#standbyOfTheSameProcessReplacesAWriterWhoseLogRecoveryBlocks'

- mechanism: groups with large demands take turns
  file: JobBudget
  guard: '<<moveServedGroupsLast();>> return'
  replacement: ''
  test: 'coordinator.job.budget.JobBudgetTest'

- mechanism: a shortened epoch does not end a delay
  file: DelayMonitor
  guard: 'if (<<savedLimits.isEmpty()>>)'
  replacement: 'true'
  test: 'simulation.FairnessTest#statusNamesAFullLogUntilTheJobHasCaughtUp'

- mechanism: an epoch needs a report from every member
  file: PendingEpoch
  guard: 'reportCount == memberCount'
  replacement: 'reportCount >= Math.max(1, memberCount - 1)'
  violation: 'P5|covers \d+ of'

- mechanism: the watermark decides which epochs are sent
  file: Comparison
  guard: 'prepared.subList(index + 1, prepared.size())'
  replacement: 'prepared'
  violation: 'does not follow epoch'

- mechanism: the watermark is compared by digest
  file: Comparison
  guard: 'watermark.matches(checkpoint)'
  replacement: 'watermark.epoch() == checkpoint.getEpoch()'
  test: 'coordinator.table.ComparisonTest#preparedEpochIsInTheTableOnlyIfTheWatermarkHasItsDigest'

- mechanism: a rollback stops the job
  file: Comparison
  guard: 'found.get().isRolledBack()'
  replacement: 'false'
  test: 'simulation.StoreFailureTest#rollbackThatIsUndoneWithinSecondsDoesNotStopTheJob'

- mechanism: an epoch with the key of an added column is staged again
  file: JobReconciler
  guard: 'epoch -> <<isUnaffected(epoch, names)>>'
  replacement: 'true'
  violation: 'saved under schema'

- mechanism: an unexpected exception ends the term
  file: TermSupervisor
  guard: 'recordFailure(error);'
  replacement: ';'
  test: 'simulation.UnexpectedExceptionTest#jobIsAdoptedAfterAnExceptionAtEachStepOfItsAdoption'

- mechanism: an old epoch waits for the check of its files
  file: EpochVerifier
  guard: 'if (<<check == null>> ||'
  replacement: 'true'
  test: 'simulation.StoreFailureTest#preparedEpochWhoseFilesWereDeletedIsStagedAgain'
  violation: 'missing file'

- mechanism: a replayed batch is refused after its lease
  file: RequestPlanner
  guard: 'ReplayFiles.hasLeaseEnded(batch.getLease(), view.getVersion())'
  replacement: 'false'
  test: 'simulation.TableRequestTest#filesOfAKilledReplayAreDeletedAndItsLateRequestIsRefused'

- mechanism: a replayed batch is committed once
  file: RequestPlanner
  guard: 'ReplayFiles.getLastBatches(view.getVersion())'
  replacement: 'Map.<String, Long>of()'
  violation: 'replayed twice'

- mechanism: an epoch with a missing file is discarded
  file: JobReconciler
  guard: 'job.getPreparedList().containsAll(checked)'
  replacement: 'false'
  test: 'simulation.StoreFailureTest#preparedEpochWhoseFilesWereDeletedIsStagedAgain'

- mechanism: a repeated report is ignored
  file: RunningRound
  guard: 'report.getEpoch() > 0 && report.getEpoch() <= group.getReportedEpoch()'
  replacement: 'report.getEpoch() <= group.getReportedEpoch() && java.util.stream.Stream.ofNullable(pipeline.findIncompleteEpoch()).allMatch(open -> { open.addReports(group, List.of(report)); return true; })'
  violation: 'P2|P5|covers \d+ of'

- mechanism: a new job adopts the watermark
  file: Adoption
  guard: '.setCheckpoint(<<checkpoint>>)'
  replacement: 'Checkpoint.getDefaultInstance()'
  violation: 'P6|No progress|saved under schema'

- mechanism: a schema change discards prepared epochs
  file: JobReconciler
  guard: 'if (<<invalidatesStagedEpochs(layout)>>)'
  replacement: 'false'
  test: 'simulation.SchemaChangeTest'

- mechanism: an adoption waits for its own fence
  file: Adoption
  guard: 'context.builtRequests.hasHeadAfter(priorRequestNumber, view)'
  replacement: 'true'
  test: 'coordinator.table.AdoptionTest'

- mechanism: a rollback needs many loads
  file: JobReconciler
  guard: 'unconfirmedRollback.isConfirmed()'
  replacement: 'true'
  violation: 'The job stopped'
  firstSeed: 110

- mechanism: metadata of drafts is used only if the reports equal them
  file: DraftReports
  guard: 'Iterables.elementsEqual(reportsByMember.values(), actualReports)'
  replacement: 'true'
  test: 'coordinator.job.DraftReportTest#reportThatDiffersFromItsDraftIsWrittenAgain'

- mechanism: a prebuilt request is sent only for a prepared epoch
  file: CallScheduler
  guard: 'intents.contains(started.expected())'
  replacement: 'true'
  test: 'simulation.PrebuiltRequestTest'

- mechanism: state that may have been restored is verified by a commit
  file: TermVerifier
  guard: 'return <<!hasOwnHead>> &&'
  replacement: 'false'
  test: 'simulation.CoordinatorFailureTest#restoredStateIsNotVerifiedByALoadThatIsAsOldAsTheBackup'

- mechanism: a job leaves a pool process that reports an error
  file: PoolJob
  guard: '!process.getShare(name).getError().isEmpty()'
  replacement: 'false'
  test: 'simulation.PoolTest#jobThatFailsOnEveryProcessMovesWithBackoff'

- mechanism: a command is refused after a later one of its subject
  file: Commands
  guard: 'if (<<later.getSubject().equals(command.getSubject())>>)'
  replacement: 'false'
  test: 'simulation.CommandOrderTest'

- mechanism: a command from before a restore is refused
  file: Commands
  guard: 'return Optional.of("The command began before a restore of the coordinators, or over %d commands ago".formatted(MAX_RECENT_COUNT));'
  replacement: 'return Optional.empty();'
  test: 'simulation.CommandOrderTest'

- mechanism: no command overtakes a pending one
  file: Commands
  guard: 'command.getIsCancellation() || <<findPredecessor(state, command).isEmpty()>>'
  replacement: 'true'
  test: 'simulation.CommandOrderTest'

- mechanism: a deletion ends only after its record is stored
  file: JobDeletion
  guard: '<<Objects.equals(saved, recorded)>> || confirmDrop(view)'
  replacement: 'true'
  test: 'simulation.StoredFactsTest#deletionAndResubmissionWaitForTheirRecords'

- mechanism: a committer with obsolete voters is suspended
  file: TableCommitter
  guard: '!clusterRecord.checkRecord()'
  replacement: 'false'
  test: 'simulation.StoredFactsTest#stateFromBeforeAChangeOfTheVotersChangesNoTable'

- mechanism: a refused command is cancelled
  file: Commands
  guard: 'require(!isCancelled(state, command), "The command was cancelled");'
  replacement: ''
  test: 'simulation.CommandOrderTest'
