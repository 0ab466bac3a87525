package sim

// essentialPlants are tried by every test run. Each costs a build.
var essentialPlants = []plant{
	{"acknowledging before fsync", Saved, nil, []edit{
		{"cluster/voter/ready.go", "	c.World.Write(w.Write)\n", "c.World.Write(w.Write)\n" +
			"for _, r := range w.responses { if r.GetTo() != c.Self.ID && r.GetType() == raftpb.MsgAppResp { c.sendRaft(r) } }\n"},
	}},
	{"skipping the seal", Once, nil, []edit{
		{"maintenance/worker.go", "return fence.Seal(ctx, w.Bucket, key)", "_ = fence.Seal; return false, nil"},
	}},
	{"copies of an upload that share its key", Once, nil, []edit{
		{"maintenance/copies.go", "store = store.Apart(", "_ = store.Apart("},
	}},
	{"skipping the term check on landing", Once, nil, []edit{
		{"state/tables/landing.go", "jobs.CheckTerm(job.Term, env)", "error(nil)"},
	}},
	{"answering before the archive has the change", Saved, []string{"OnlyWhatWaitsForTheArchiveNeedsIt"}, []edit{
		{"cluster/voter/archive.go", "c.archive.Await(c.awake, appliedLog{c}, at, done)", "done(at, nil)"},
	}},
	{"a reader allowed to vote", Roles, nil, []edit{
		{"state/roster/roster.go", "m.Votes() && m.Role != model.Writer", "false"},
		{"state/roster/apply.go", "reconfigures != Reconfigures(cmd)", "false"},
	}},
	{"an understated staleness", Reads, nil, []edit{
		{"cluster/learner/news.go", ".Add(-bound)", ""},
	}},
	{"a listing that is short when a block cannot be fetched", Reads, nil, []edit{
		{"storage/paging/pager.go", "first.CompareAndSwap(nil, &err)", "_ = err"},
	}},
	{"a rolled-back disk allowed to vote", Saved, nil, []edit{
		{"cluster/voter/core.go", "; stored.Fresh {", "; true {"},
	}},
	{"a mirror that writes a segment before its objects", Standby, nil, []edit{
		{"mirror/mirror.go", "m.carry(ctx); !whole {", "m.carry(ctx); !whole && m.end.Number == 0 {"},
	}},
	{"a top tier that lands with the sums of a job that never landed", Once, nil, []edit{
		{"maintenance/fold_chain.go", "bytes.Equal(last.job, outputs.job)", "true"},
	}},
	{"a successor that takes its fold to be current", Once, nil, []edit{
		{"maintenance/fold_job.go", "	f.catchUp(view)\n	f.takeComing(view)", "if f.trail != nil && f.task.Budget.Files < int(view.Position().Term) { " +
			"task.Inputs = f.listing(f.trail.view) }\nf.catchUp(view)\nf.takeComing(view)"},
		{"maintenance/fold.go", "f.current.Store(new(", "f.task.Budget.Files = int(f.Replica.View().Position().Term)\nf.current.Store(new("},
	}},
}

// basicPlants show that the rest of the checks work.
var basicPlants = []plant{
	{"a mirror that sweeps what it has only just copied", Standby, nil, []edit{
		{"mirror/sweep.go", "; !view.Jobs().Barred(", "; false && !view.Jobs().Barred("},
	}},
	{"a mirror that reports an erasure with no sweep", Standby, nil, []edit{
		{"mirror/sweep.go", "if own {", "if own && false {"},
	}},
	{"a promotion that does not fence the old archive", Standby, nil, []edit{
		{"mirror/promote.go", "return chain.FenceFrom(ctx, last.Cursor, firstLead, c.Standby.location())", "return &archive.Segment{MovesTo: c.Standby.location()}, nil"},
		{"mirror/promote.go", "m.source.stopper != nil && ", ""},
	}},
	{"a mirror that deletes the packs of its checkpoint", Standby, nil, []edit{
		{"mirror/checkpoints.go", "append(present.Packs(), held.checkpoint)", "[]string{held.checkpoint}"},
		{"mirror/checkpoints.go", "generationOf(o.Key) < generationOf(held.checkpoint)", "true"},
	}},
	{"an undo that makes no window again", Once, nil, []edit{
		{"state/tables/revert.go", "s.mark(r, changeAt(thinned, env), env)", "_ = thinned"},
	}},
	{"an undo window that ends early", Undone, nil, []edit{
		{"state/tables/revocable.go", "spans.Plus(int64(age), s.revocables[i].Window)", "spans.Plus(int64(age), s.revocables[i].Window/2)"},
	}},
	{"an addition that sums the counted files too", Once, nil, []edit{
		{"maintenance/addition.go", "err := adder.Add(", "task.Inputs = rollup.Inputs\nerr := adder.Add("},
	}},
	{"voting below the floor", Disks, nil, []edit{
		{"cluster/trust/restart.go", "r.floor = r.floorOf(s, self)", "_ = r.floorOf"},
	}},
	{"a paged reader that drops a layer which its checkpoint has only in part", Reads, nil, []edit{
		{"state/catalog/paged.go", "return l.last <= index", "return true"},
	}},
	{"a refusal after an attempt in doubt", Saved, nil, []edit{
		{"cluster/requests/queue.go", "r.InDoubt && at.Index == 0", "false && at.Index == 0"},
	}},
	{"forgetting the answer to a change", Saved, nil, []edit{
		{"state/ids.go", "s.ids.remember(id, body, outcome)", "_ = body"},
	}},
	{"a read that joins an earlier round", Reads, nil, []edit{
		{"cluster/requests/reads.go", "r.waiting[0].after < seq", "r.waiting[0].after <= seq"},
	}},
	{"a leader that trusts its lease", Reads, nil, []edit{
		{"cluster/voter/core.go", "raft.ReadOnlySafe", "raft.ReadOnlyLeaseBased"},
	}},
	{"landing with no seal for a copy", Once, nil, []edit{
		{"maintenance/copies.go", "end.Unsettled = sent.unsettled", ""},
	}},
	{"a gate that ignores the head", Once, nil, []edit{
		{"fence/gate.go", "CheckHead(head, g.Term.Term(), view)", "error(nil)"},
	}},
	{"deleting within the grace", Once, nil, []edit{
		{"state/garbage/tombstone.go", "spans.Plus(t.At, int64(clock.Grace)) <= clock.Now", "true"},
	}},
	{"deleting before the intent is archived", Saved, []string{"NothingIsDeletedWhileTheArchiveLacksItsIntent"}, []edit{
		{"maintenance/collect.go", "l.term.AwaitArchived(ctx, job.Index)", "error(nil)"},
	}},
	{"going on after the stopper", "", []string{"NoWriteIsConfirmedBehindTheStopper"}, []edit{
		{"node/archive.go", "	if s.Stopper {", "	if false {"},
	}},
	{"trusting a segment by its index", "", []string{"DisksThatAreRolledBackDoNotTakeTheArchiveForTheirOwn"}, []edit{
		{"cluster/voter/archive.go", "return l.contradicts(saved)", "return false"},
		{"cluster/voter/archive.go", "if c.contradicts(end.Last) {", "if false {"},
		{"cluster/voter/history.go", ", c.archive.End().Last, c.archive.shown", ""},
	}},
	{"resuming the archive without a checkpoint", "", []string{"TheArchiveResumesFromACheckpointAfterAnOutageThatTheLogDoesNotOutlast"}, []edit{
		{"cluster/voter/archive.go", "end.Number == 0 && c.roster.Epoch > 1 && base >= c.roster.ArchivedAfter()", "end.Number > 0"},
	}},
	{"trimming the archive past its oldest checkpoint", "", []string{"TheArchiveIsTrimmedToItsOldestCheckpointAndKeepsItsOrders"}, []edit{
		{"maintenance/trim.go", "Trim(ctx, oldest, recall)", "Trim(ctx, max(oldest, view.Jobs().Checkpoint().GetIndex()), recall)"},
	}},
	{"a window that misses late data", Once, nil, []edit{
		{"state/windows/dirty.go", "case left.Index <= landing.Read && !partly:", "case !partly:"},
	}},
	{"destructive time by the leader's clock alone", Once, nil, []edit{
		{"cluster/voter/time.go", "Wall: c.Clock.Majority(logged, vouched, voters), Vouched: vouched,", "Wall: c.Clock.Wall, Vouched: c.Clock.Wall,"},
		{"cluster/voter/time.go", "vouched := ", "_ = "},
	}},
	{"a follower that never gives up on its leader", Lead, nil, []edit{
		{"cluster/lead/policy.go", "case p.gone(", "case false && p.gone("},
	}},
	{"a staleness that misses a suspension", Reads, nil, []edit{
		{"state/replica/freshness.go", "max(to.Sub(from), to.Round(0).Sub(from.Round(0)))", "to.Sub(from)"},
	}},
	{"a learner that ignores a gap", Liveness, nil, []edit{
		{"cluster/learner/core.go", "c.loading.held = false", ""},
	}},
}

// releasedBugs are the faults of the first release, in the terms of today's code.
var releasedBugs = []plant{
	{"a peer's word commits an entry that is being overwritten", Saved, []string{"AnEntryThatIsBeingOverwrittenCommitsNoOtherInItsPlace"}, []edit{
		{"cluster/voter/pulse.go", "	c.compareHistory(from)\n", `c.compareHistory(from)
			if status := c.raft.BasicStatus(); c.takesPartWith(from) && status.Lead == raft.None && pulse.GetReconfigured() > status.GetCommit() {
				if term, err := c.log.Term(pulse.GetApplied()); err == nil && term == pulse.GetAppliedTerm() && pulse.GetApplied() <= c.last.Index {
					c.step(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: &from.ID, Term: status.Term, Commit: new(pulse.GetApplied())})
					_ = c.raft.ForgetLeader()
				}
			}
		`},
		{"cluster/voter/pulse.go", `"go.etcd.io/raft/v3"`, `"go.etcd.io/raft/v3"; "go.etcd.io/raft/v3/raftpb"`},
	}},
	{"older changes of voters are applied over a snapshot's", Saved, []string{"NoOldChangeOfVotersIsAppliedOverASnapshot"}, []edit{
		{"cluster/voter/catchup.go", "c.drain()\n		c.applyNext()", ""},
	}},
	{"a tail is dropped only in memory", Disks, []string{"ADroppedTailCostsNoSoundDisk", "ADroppedTailIsFedToNoFollower"}, []edit{
		{"cluster/voter/log.go", "c.write(pendingWrite{Write: Write{HardState: c.hard, Reset: true}})", ""},
	}},
	{"a snapshot is published before the log is reset", "", []string{"AFeedSendsNoOldTailWhileASnapshotIsInstalled"}, []edit{
		{"cluster/voter/ready.go", "c.log.reset(w.Snapshot.Position())\n			c.restore(w.restored)", "c.restore(w.restored)\nc.log.reset(w.Snapshot.Position())"},
	}},
	{"a flipped bit opens as a torn write", Disks, nil, []edit{
		{"storage/log/segment/format.go", "if p.end < p.synced {", "if p.mark.end = min(p.mark.end, p.end); false {"},
		{"storage/log/segment/format.go", "n.flipped(segment, broken) && !n.flipped(segment, broken+sectorSize)", "false"},
	}},
	{"a majority's word is enough", Saved, []string{"ARecentCopyInABareMajorityLosesNoSavedChange"}, []edit{
		{"cluster/trust/quorum.go", "if q.Alone {", "if true {"},
		{"cluster/trust/restart.go", "case voters.Strong(counts) &&", "case false &&"},
	}},
	{"writers that restart together vouch for each other", Saved, []string{"WritersRolledBackTogetherAcceptNoChange"}, []edit{
		{"cluster/trust/restart.go", "(r.failures >= failedReads && waited >= timers.LastAnswer || waited >= timers.SilentBucket)", "true"},
	}},
	{"the seals race the swap of the head", Once, nil, []edit{
		{"maintenance/takeover.go", "	sealing.Wait()\n", "l.tasks.Go(sealing.Wait)\n"},
	}},
	{"a leader whose disk hangs leads on among slow disks", Lead, []string{"AHungLeaderAmongSlowDisksGivesWay"}, []edit{
		{"cluster/lead/health.go", "Disk: max(wait, m.diskWait)", "Disk: min(max(wait, m.diskWait), maxPeak/2)"},
	}},
	{"a leader whose disk hangs leads on", Lead, []string{"AHungLeaderWithOneBadLinkGivesWay"}, []edit{
		{"cluster/lead/office.go", "case why != nil:", `case why != nil && why.name != "disk" && t.results.Disk < 9:`},
	}},
	{"a leader that cannot commit leads on", Lead, []string{"ALeaderThatCannotCommitGivesWay"}, []edit{
		{"cluster/lead/failings.go", "return r.stuck }", "return false }"},
		{"cluster/lead/failings.go", "return r.batchWait >= timers.SlowLinks }", "return false }"},
	}},
	{"a writer that cannot win bars every election", Lead, []string{"AWriterThatHearsAMajorityAndCannotWinBarsNoElection"}, []edit{
		{"cluster/trust/restart.go", "s.Now-r.clearedAt < timers.Caution", "true"},
	}},
	{"a removal is answered before it would outlast a power cut", Lead, []string{"AnAnsweredRemovalOutlastsAPowerCut"}, []edit{
		{"cluster/voter/membership.go", "!c.changes.lasts(c.roster.Reconfigured)", "false"},
	}},
	{"a slow bucket never vouches", Lead, []string{"ASlowBucketVouchesForARestartedWriter"}, []edit{
		{"node/records.go", "result, err := w.runErrand(ctx,", "brief, cancel := w.cfg.Runtime.WithTimeout(ctx, timers.Witness)\ndefer cancel()\nresult, err := w.runErrand(brief,"},
	}},
	{"a leader that lands no maintenance leads on", Lead, nil, []edit{
		{"cluster/lead/failings.go", "return r.outdone.Rival != 0 &&", "return false &&"},
	}},
	{"a leader whose probe has not passed looks healthy", Lead, nil, []edit{
		{"maintenance/takeover.go", "awaitProbe(ctx, l.progress)", "awaitProbe(ctx, newProgress(l.Runtime))"},
	}},
	{"a leader whose executor hangs looks healthy", Lead, nil, []edit{
		{"maintenance/progress.go", "case now.After(s.deadline):", "case s.what != anExecutorCall && now.After(s.deadline):"},
	}},
	{"a leader that cannot read a window rolls it up as empty", Once, nil, []edit{
		{"maintenance/rollup.go", `return nil, fmt.Errorf("%s cannot read file %s", w.Node, file.Key)`, "_ = fmt.Sprint(); continue"},
	}},
	{"a large change is sent again at each heartbeat", Lead, []string{"ALargeChangeCrossesANarrowLinkOnce"}, []edit{
		{"cluster/voter/appends.go", "(now < s.crossed || receiving):", "false:"},
	}},
	{"a large change topples its leader", Lead, []string{"ALargeChangeOnNarrowLinksIsAnsweredAndCostsNoTerm"}, []edit{
		{"cluster/voter/lead.go", "p.pulse.GetReceiving() || ", ""},
	}},
	{"a large change is given up on its way", Lead, []string{"ALargeChangeOnNarrowLinksIsAnsweredAndCostsNoTerm"}, []edit{
		{"cluster/voter/requests.go", "patience = timers.LongAnswer", ""},
	}},
	{"one lucky call to the bucket moves the lead", Lead, []string{"ABucketThatThrottlesEveryoneMovesNoLead"}, []edit{
		{"cluster/lead/failings.go", "*ahead = max(0, *ahead-elapsed/leak)", "_ = ahead"},
		{"cluster/lead/failings.go", "*ahead > f.wait(o, c)", "*ahead > min(f.confirm, 300*time.Millisecond)"},
		{"cluster/lead/failings.go", "r.Bucket >= 2*min(1, c.health.Bucket)", "r.Bucket >= 1"},
	}},
	{"slow disks shed ingest", Lead, []string{"SlowDisksOnEveryWriterShedNothing"}, []edit{
		{"cluster/voter/core.go", "> maxRequests/2", "> maxRequests/2 || c.Lead.Present.Disk >= 0.6"},
	}},
	{"a follower's restart costs a term", Lead, []string{"RestartingAFollowerCostsNoTerm"}, []edit{
		{"cluster/trust/restart.go", "term = max(term, a.Term)\n		}", "term = max(term, a.Term)\n}\nif len(r.answers) < len(voters.New)-1 { term++ }"},
	}},
	{"a reader keeps the roster's address of a writer", Liveness, nil, []edit{
		{"cluster/learner/core.go", "c.sources.of(m).listed = m.Address", "c.sources.of(m).Address = m.Address"},
	}},
	{"a removed reader serves on as no member", Liveness, []string{"ARemovedReaderThatThawsIsAMemberAgain"}, []edit{
		{"cluster/fleet/fleet.go", "f.learner(id).removed = true", "f.learner(id).leaving = true"},
	}},
}

// missingRules each take out one of the rules that keep an old disk harmless, or the voters agreed.
var missingRules = []plant{
	// On real processes these tests wait 500 ms for a silent leader, and so would not notice.
	{"a leader is silent for 440 ms in every 5 s", "", []string{
		"ASickLeaderLosesTheLeadOnce", "TheLeadStaysPutWhenEveryWriterIsSick", "OneBadLinkCausesNoElection",
		"ALongHeldSyncRaisesAnAlarmAndCostsOneTerm", "RestartingAFollowerCostsNoTerm", "ABucketThatThrottlesEveryoneMovesNoLead",
	}, []edit{
		{"cluster/voter/messages.go", "to == nil {\n\t\treturn\n\t}\n\tswitch m.GetType() {", "to == nil || c.leading != nil && c.awake%(50*timers.Retry) > 456*timers.Heartbeat {\n\t\treturn\n\t}\n\tswitch m.GetType() {"},
	}},
	{"a spoiled batch passes for a torn one", "", []string{"WritersWithSpoiledBatchesWaitForTheOneThatMayHoldThem", "NoSpoiledBatchesLoseAChangeThatOneLogStillHolds"}, []edit{
		{"storage/log/segment/dir.go", "n.spoiledFrom(segment, p.end)", "false"},
	}},
	{"a restart forgets that a batch was spoiled", "", []string{"WritersWithSpoiledBatchesWaitForTheOneThatMayHoldThem"}, []edit{
		{"storage/log/segment/dir.go", "l.dir.noteSpoiled()", "error(nil)"},
	}},
	{"spoiled logs count toward the floor", "", []string{"TheOnlySoundCopyOfASpoiledBatchWinsThoughItFallsSilent"}, []edit{
		{"cluster/trust/restart.go", "if r.spoiled {", "if false {"},
	}},
	{"no evidence for acknowledgements", Saved, []string{"ARecentCopyInABareMajorityLosesNoSavedChange", "ABareMajorityWithNoBucketRefusesAndRecovers"}, []edit{
		{"cluster/trust/evidence.go", "	if r.awaited <= r.proven {\n", "if r.kind == raftpb.MsgAppResp { r.proven = max(r.proven, s.Quorums.majorityMark(r.mark)) }\nif r.awaited <= r.proven {\n"},
	}},
	{"no evidence for votes", Saved, []string{"ALostVoteElectsNoSecondLeader"}, []edit{
		{"cluster/trust/evidence.go", "	if r.awaited <= r.proven {\n", "if r.kind != raftpb.MsgAppResp { r.proven = max(r.proven, s.Quorums.majorityMark(r.mark)) }\nif r.awaited <= r.proven {\n"},
	}},
	{"the ledger gives one term to two candidates", Saved, []string{"ALostVoteElectsNoSecondLeader"}, []edit{
		{"cluster/trust/evidence.go", ", !leading && e.ledger.Term == r.term:", ":"},
		{"cluster/trust/restart.go", "return term <= r.entered", "return false"}, // This covers for it.
	}},
	{"the ledger records for a term that has passed", Saved, nil, []edit{
		{"cluster/trust/evidence.go", "case e.ledger.Term > r.term, !leading && e.ledger.Term == r.term:", "case !leading && e.ledger.Term >= r.term:"},
	}},
	{"the ledger elects a log that lacks its entry", Saved, nil, []edit{
		{"cluster/trust/evidence.go", "case !leading && Newer(e.ledger.Saved, s.Last):", "case false:"},
		{"cluster/trust/evidence.go", " && !Newer(l.Saved, s.Last):", ":"},
	}},
	{"a sole voter beside a second writer skips the ledger", Saved, nil, []edit{
		{"cluster/voter/configuration.go", "Alone: len(writers) == 1", "Alone: len(c.roster.Voters().New) == 1"},
	}},
	{"a vote counts for any process of the candidate", Saved, []string{"AVoteCountsOnlyForTheProcessThatAsked"}, []edit{
		{"cluster/voter/messages.go", "if bytes.Equal(m.GetContext(), bootBytes(c.Boot)) {", "if true || bytes.Equal(m.GetContext(), bootBytes(c.Boot)) {"},
	}},
	{"a heartbeat commits what this process never acknowledged", Saved, []string{"ARolledBackTailThatDivergesIsNeverCommitted"}, []edit{
		{"cluster/voter/messages.go", "c.step(c.withinAcknowledged(m))", "c.step(m)"},
	}},
	{"a restart enters no term", Disks, nil, []edit{
		{"cluster/voter/trust.go", "		c.enterTerm(term)\n", ""},
		{"cluster/voter/ballots.go", "c.enterTerm(c.restart.Entered())", ""}, // This covers for it.
	}},
	{"a restart does not wait for the bucket", Disks, []string{"ABareMajorityThatRestartsWaitsForTheWitnessesAndSaysSo"}, []edit{
		{"cluster/trust/restart.go", "r.records != nil && (everyone", "(everyone"},
	}},
	{"a restart counts by the voters on its own disk", Disks, nil, []edit{
		{"cluster/trust/restart.go", "c.Index > voters.Index || ", ""},
	}},
	{"a sole writer vouches for itself", Saved, []string{"ACopyOfASoleFoundersDiskCannotGoOnAlone"}, []edit{
		{"cluster/trust/restart.go", "Quorums{Configuration: voters}", "Quorums{Configuration: voters, Alone: s.Quorums.Alone}"},
	}},
	{"an old disk is set aside though the majority needs it", Lead, []string{"AnOldDiskThatTheMajorityNeedsKeepsItsIDAndCatchesUp"}, []edit{
		{"cluster/voter/trust.go", "spared := leader.pulse.GetReplaceable();", "spared := true;"},
	}},
	{"a loss that the bucket shows halts nothing", Disks, []string{"ALossBeyondThePromiseHaltsTheCluster"}, []edit{
		{"cluster/voter/history.go", "	c.Submit(&peerpb.Op{Command: command}, func(model.Position, error) {})", "_ = peerpb.Op{Command: command}"},
	}},
	{"writers that nobody vouches for win a term again", Saved, []string{"AReaderDoesNotJoinTwoHistoriesOfOneTerm"}, []edit{
		{"cluster/trust/restart.go", "minLeap + boot%leapRange", "0"},
	}},
	{"a read needs no evidence", "", []string{"AWriterThatRunsTwiceConfirmsNoStaleRead"}, []edit{
		{"cluster/trust/reads.go", "strong := s.Quorums.strongMark(", "strong := s.Quorums.majorityMark("},
	}},
	{"a vote is repeated for a second process", "", []string{"AWriterThatRunsTwiceWinsNoTermTwice"}, []edit{
		{"cluster/voter/lead.go", "c.votedBoot != c.peers.byID[m.GetFrom()].boot", "false"},
	}},
	{"a restarted writer votes in the term that it enters", "", []string{"ATermThatOnlyTheLedgerRemembersIsNotWonAgain"}, []edit{
		{"cluster/trust/restart.go", "return term <= r.entered", "return false"},
	}},
	{"a forgotten vote leaves no doubt", "", []string{"ABallotThatOutlastsItsVotersWinsNoTermTwice"}, []edit{
		{"cluster/trust/restart.go", "doubt: Unheard", "doubt: NoDoubt"},
	}},
	{"the newest witness speaks for all", Disks, []string{"OneNewWitnessDoesNotHideWhatTheOthersShow"}, []edit{
		{"cluster/trust/restart.go", "r.Each...)", "r.Each[:0]...)"},
		{"cluster/voter/history.go", ", c.archive.End().Last, c.archive.shown)", ")"}, // The archive shows this loss too.
		{"cluster/trust/history.go", "term.First != 0", "false"},
	}},
	{"no barrier behind a change of voters", Lead, []string{"TheLongestLogKnowsOfASettlement"}, []edit{
		{"cluster/voter/leading.go", "c.applied.Index < c.changes.last || ", ""},
	}},
}

// restorePlants each take out one of the rules on which a restore rests. The seeds of TestRestores must catch them.
var restorePlants = []plant{
	{"a restore skips a hole", Restored, nil, []edit{
		{"storage/archive/read.go", "hole = cmp.Or(hole, fmt.Errorf(\"%w: %w\", ErrHole, err))", "previous, hole = nil, cmp.Or(hole)"},
		{"recovery/past/history.go", "err == nil && segment.Start().Index > at", "false"},
		{"recovery/past/history.go", "if err := s.Replay(e.Logged); err != nil {", "if err := s.Replay(e.Logged); false {"},
		{"recovery/past/history.go", "if e.hash == 0 {", "if true {"},
	}},
	{"an answer before the archive has it is missing from a restore", Restored, nil, []edit{
		{"cluster/voter/archive.go", "c.archive.Await(c.awake, appliedLog{c}, at, done)", "done(at, nil)"},
		{"lab/sim/check_archive.go", "change.Applied.Index > end {", "false {"}, // This would catch it first.
	}},
	{"an object that is deleted early is missing from a restore", Restored, nil, []edit{
		{"maintenance/collect.go", "l.term.AwaitArchived(ctx, job.Index)", "error(nil)"},
		{"lab/sim/check_archive.go", "if end == 0 || ", "if true || "}, // This would catch it first.
	}},
	{"borrowed trust is lent on", Restored, []string{"WritersThatRestartInTurnDuringARestoreVouchForNoEpoch"}, []edit{
		{"cluster/voter/epoch.go", " && !p.pulse.GetEpochBorrowed()", ""},
	}},
	{"the absence of a stopper is trusted", Restored, []string{"WritersThatSeeNoStopperAndCannotExtendTheArchiveConfirmNothing"}, []edit{
		{"cluster/epoch/epoch.go", "m.timeline.before(f.Archived)", "m.timeline.active"},
	}},
	{"work ends a doubt", Restored, []string{"WritersThatStoodStillForAsLongAsARestoreWatchesWaitForTheBucket"}, []edit{
		{"cluster/epoch/epoch.go", "worked.Awake > m.doubted && !f.Outvoted", "!worked.IsZero()"},
	}},
	{"a writer that has met the stopper goes on", Restored, []string{"AQuorumThatIsWronglyDeclaredDeadStopsAtTheStopperAndNamesItsCommits"}, []edit{
		{"cluster/voter/epoch.go", "return errEpochEnded", "return nil"},
	}},
	{"lost commits are not named", Restored, []string{"AQuorumThatIsWronglyDeclaredDeadStopsAtTheStopperAndNamesItsCommits"}, []edit{
		{"node/unarchived.go", "replay(stored, archived)", "replay(voter.Stored{State: stored.State}, archived)"},
	}},
	{"a restore takes the shortest of the survivors' logs", Restored, nil, []edit{
		{"recovery/restore/survivors.go", "range r.watcher.roll.givers()", "range slices.Backward(r.watcher.roll.givers())"},
	}},
	{"a survivor leaves only what it knows to be committed", Restored, []string{"APlainCommitSurvivesTheLossOfMostDisks"}, []edit{
		{"cluster/voter/unarchived.go", "c.log.last()", "c.applied"},
	}},
	{"survivors that can make a quorum need no watch", Restored, []string{"ARestoreWatchesSurvivorsThatAreEnoughForAMajority"}, []edit{
		{"recovery/restore/roll.go", "!has(past.Answered) ||", "true ||"},
	}},
	{"a restore does not wait out its watch", Restored, nil, []edit{
		{"recovery/restore/watch.go", "w.Runtime.Now().Sub(w.began) >= w.Watch.Patience", "true"},
	}},
}
