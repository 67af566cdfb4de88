# Mutation.java describes the fields.

- mechanism: a member ignores a repeated Align
  file: session/WriterSession
  guard: 'if (<<isMember()>> || assignment'
  replacement: 'false'
  violation: 'P\d|Exception'

- mechanism: an Align must answer the latest Join
  file: session/WriterSession
  guard: 'assignment.getJoinSequence() != sequence'
  replacement: 'false'
  test: 'writer.MembershipTest'

- mechanism: an Align must not resume at a saved epoch
  file: session/Membership
  guard: 'align.getResumeEpoch() <= savedEpoch'
  replacement: 'false'
  test: 'writer.MembershipTest'

- mechanism: only a current owner rewinds a writer below a saved epoch
  file: session/RewindGuard
  guard: 'return <<isCurrentOwner>> &&'
  replacement: 'true'
  test: 'writer.MembershipTest'

- mechanism: an invalid Align is ignored
  file: session/WriterSession
  guard: 'AlignValidator.findValidationError(align, assignment)'
  replacement: 'Optional.<String>empty()'
  test: 'writer.RemoteInputTest'

- mechanism: a refusal must concern the current Join or round
  file: session/WriterSession
  guard: '!isAffectedBy(refusal)'
  replacement: 'false'
  test: 'writer.MembershipTest'

- mechanism: a writer that cannot stage discards its log
  file: session/WriterSession
  guard: 'private void rejoinWithEmptyLog() { <<logWorker.discardRecords();>>'
  replacement: ''
  test: 'writer.EpochTest'

- mechanism: a group stops when a member gives up its round
  file: session/WriterSession
  guard: 'membership.stopGroup();'
  replacement: ''
  violation: 'P\d|Exception'

- mechanism: progress must be of the group's round
  file: StagingGroup
  guard: '!progress.getRound().equals(align.getRound())'
  replacement: 'false'
  test: 'writer.MembershipTest'

- mechanism: only saved epochs are announced
  file: StagingGroup
  guard: 'unsaved.getFirst().number() <= progress.getSavedEpoch()'
  replacement: 'true'
  violation: 'P1|P2'

- mechanism: a stopped group ignores late results
  file: StagingGroup
  guard: 'if (<<!isStopped>>)'
  replacement: 'true'
  test: 'writer.StagingGroupTest'

- mechanism: a group stages one epoch at a time
  file: StagingGroup
  guard: '&& <<!isEpochInProgress>>'
  replacement: 'true'
  violation: 'P\d|Exception'

- mechanism: a shortened epoch reports only what was staged
  file: StagingGroup
  guard: 'GroupCutter.hasRecordCounts(epoch, staged.recordCounts())'
  replacement: 'true'
  test: 'writer.EpochTest'

- mechanism: a replay does not skip records
  file: SliceOffsets
  guard: 'startOffset > offsets[index]'
  replacement: 'false'
  violation: 'P2'

- mechanism: a replay does not repeat records
  file: SliceOffsets
  guard: 'endOffset <= offsets[index]'
  replacement: 'false'
  violation: 'P2|Exception'

- mechanism: a replay verifies checksums
  file: EntryReader
  guard: 'header.getInt() != FrameFormat.computeChecksum(extent.segment().header, target.array(), 0, length)'
  replacement: 'false'
  violation: 'P2|No progress|Exception|P9|P10'
  firstSeed: 125

- mechanism: a log of another job or slice list is discarded
  file: WriterLog
  guard: 'key.isPrefixOf(align)'
  replacement: 'true'
  test: 'writer.log.WriterLogTest'

- mechanism: an appender is kept only where the replay ends
  file: WriterLog
  guard: 'appender.nextOffset == endOffsets.getOffset(index)'
  replacement: 'true'
  test: 'writer.log.WriterLogTest'

- mechanism: the appender of a lost slice is revoked
  file: WriterLog
  guard: 'previous.values().forEach(this::revokeAppender);'
  replacement: ''
  test: 'writer.log.WriterLogTest'

- mechanism: a segment is deleted only when all of it is saved
  file: WriterLog
  guard: 'segment.runs.stream().noneMatch(end.offsets()::needsRun)'
  replacement: 'true'
  test: 'writer.log.WriterLogTest'

- mechanism: a discard waits for the deletion of its files
  file: WriterLog
  guard: 'files.writeFrames(0);'
  replacement: ''
  test: 'writer.log.LogSpillerTest'

- mechanism: a full log refuses records
  file: WriterLog
  guard: '!capacity.hasSpace(store, appender, appenders.size(), length)'
  replacement: 'false'
  violation: 'P7'

- mechanism: a busy slice cannot take the whole log
  file: LogCapacity
  guard: 'sliceBytes <= reservedBytes / sliceCount'
  replacement: 'true'
  test: 'writer.log.WriterLogTest'

- mechanism: the last eighth of a log is for slices that have little in it
  file: LogCapacity
  guard: 'sliceBytes + appender.savedLogBytes <= reservedBytes / 2 / sliceCount'
  replacement: 'true'
  test: 'writer.log.WriterLogTest'

- mechanism: a cut continues for slices behind the oldest records
  file: EpochCutter
  guard: 'while (<<maxPayloadBytes > 0>>'
  replacement: 'false'
  test: 'writer.session.GroupCutterTest'

- mechanism: small backlogs are staged first
  file: InputOrder
  guard: 'bytes <= largestBytes'
  replacement: 'largestBytes < 0'
  test: 'writer.session.GroupCutterTest'

- mechanism: an omitted slice is promoted
  file: InputOrder
  guard: 'entry.getValue() >= PROMOTION_EPOCH_COUNT'
  replacement: 'false'
  test: 'writer.session.GroupCutterTest'

- mechanism: offsets only increase
  file: SliceAppender
  guard: 'offset < nextOffset'
  replacement: 'false'
  test: 'writer.log.WriterLogTest'

- mechanism: a source error counts against a pool process only if a slice is unread
  file: session/Membership
  guard: 'readMonitor.hasUnreadSlice()'
  replacement: 'true'
  test: 'simulation.PoolTest#sourceErrorThatBlocksNoSliceMovesNoWriter'

- mechanism: a rewind below a saved offset replaces the appender
  file: WriterLog
  guard: 'appender.getSavedOffset() > resumeOffsets.getOffset(index)'
  replacement: 'false'
  test: 'writer.log.WriterLogTest'

- mechanism: a cut skips its scan only after a cut that took everything
  file: EpochCutter
  guard: 'epoch.findEndMark().orElse(null)'
  replacement: 'snapshot.mark()'
  test: 'writer.StagingGroupTest'

- mechanism: an early part starts where the previous one ended
  file: EarlyStaging
  guard: 'increments.stream().map(LogMark.Increment::end).toList()'
  replacement: 'List.copyOf(speculation.marks)'
  test: 'writer.EarlyStagingTest'

- mechanism: early parts are used only by a cut that takes everything
  file: LogEpoch
  guard: '<<findEndMark()>>.map(endMark'
  replacement: 'Optional.of(snapshot.mark())'
  test: 'writer.EarlyStagingTest'

- mechanism: no early part is read after the close
  file: EarlyStaging
  guard: '!speculation.isClosed'
  replacement: 'true'
  test: 'writer.EarlyStagingTest'

- mechanism: early files are not reported after a pause
  file: EarlyStaging
  guard: 'loop.getNanoTime() - speculation.deadlineNanos < 0'
  replacement: 'true'
  test: 'writer.EarlyStagingTest'

- mechanism: a group that stops discards its early parts
  file: StagingGroup
  guard: 'earlyStaging.discardEpoch("the group has stopped");'
  replacement: ''
  test: 'writer.EarlyStagingTest'

- mechanism: a member joins when its owner has a newer term
  file: session/WriterSession
  guard: 'Objects.requireNonNull(membership).round.getTerm() < term'
  replacement: 'false'
  test: 'writer.MembershipTest#memberJoinsWhenTheOwnerRepeatsATermThatIsNewerThanItsRound'
