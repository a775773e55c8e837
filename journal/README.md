# Journal

One file for each design decision, measurement and bug, with the options that were tried and their numbers.
`python -m tools.journal.index` generates this page.

## Decisions: cluster

- [admission](decisions/cluster/admission.md): 10,000 sites: admission control and connections
- [archive-outage-witnesses](decisions/cluster/archive-outage-witnesses.md): The sites witness an outage of the archive
- [archive](decisions/cluster/archive.md): An archive decides what the history is
- [batched-admission](decisions/cluster/batched-admission.md): Batched admission
- [blob-durability](decisions/cluster/blob-durability.md): Copies, hedging and deletion of blobs
- [caller-budgets](decisions/cluster/caller-budgets.md): Bounds on commands, callers and blocked threads
- [certificates](decisions/cluster/certificates.md): Enrolment, renewal and revocation
- [client-failover](decisions/cluster/client-failover.md): When a client gives up on a replica
- [cluster-clock](decisions/cluster/cluster-clock.md): The cluster's clock, and what a node reports
- [command-scaling](decisions/cluster/command-scaling.md): The time of a node's removal
- [decision-log](decisions/cluster/decision-log.md): A signed chain of decisions, and one `recover` command
- [failed-fsync](decisions/cluster/failed-fsync.md): After a failed fsync, trust only the disk
- [fault-test](decisions/cluster/fault-test.md): The black-box fault test
- [fleet-check-protocol](decisions/cluster/fleet-check-protocol.md): How the fleet check reaches the ledger
- [incomplete-sources](decisions/cluster/incomplete-sources.md): No source of a recovery is assumed to be complete
- [irreversible-steps](decisions/cluster/irreversible-steps.md): Silence permits no step that cannot be undone
- [leader-failover](decisions/cluster/leader-failover.md): Leader failover and overload
- [ledger-design](decisions/cluster/ledger-design.md): The ledger's state and formats
- [ledger-version-6](decisions/cluster/ledger-version-6.md): Ledger version 6: one encoding of each value, and equal replicas before an upgrade
- [library-assumptions](decisions/cluster/library-assumptions.md): Assumptions about libraries
- [liveness-and-leadership](decisions/cluster/liveness-and-leadership.md): Pings carry no data, and an impaired leader yields
- [long-history](decisions/cluster/long-history.md): Years of history at 15,000 sites
- [membership](decisions/cluster/membership.md): Membership changes, and models that a restore lacks
- [operator-changes](decisions/cluster/operator-changes.md): Who changed what
- [overload](decisions/cluster/overload.md): Overload: admission by a window, and one connection for each site
- [private-files](decisions/cluster/private-files.md): What a bundle leaves out, and what a command can change
- [raft-storage](decisions/cluster/raft-storage.md): Raft storage
- [recovery-model](decisions/cluster/recovery-model.md): Model-checking restart recovery
- [release-rule](decisions/cluster/release-rule.md): What a run may release
- [replica-memory](decisions/cluster/replica-memory.md): A leader's memory with 1,000 sites
- [request-cost](decisions/cluster/request-cost.md): What a request costs a replica with 15,000 sites
- [request-subjects](decisions/cluster/request-subjects.md): The subjects of a request
- [restart-recovery](decisions/cluster/restart-recovery.md): Restart recovery
- [restores](decisions/cluster/restores.md): What a restore may state, and what a backup must hold
- [round-latency](decisions/cluster/round-latency.md): The round's critical path, and lockstep against overlapped rounds
- [runtime-record](decisions/cluster/runtime-record.md): Publishing whenever a majority runs
- [scoring](decisions/cluster/scoring.md): Where and when uploads are scored
- [seal-follows-arrivals](decisions/cluster/seal-follows-arrivals.md): A large fleet's round is sealed by the count of its arrivals
- [serial-end](decisions/cluster/serial-end.md): From the seal to the next opening
- [several-tasks](decisions/cluster/several-tasks.md): Several tasks in one cluster
- [shards](decisions/cluster/shards.md): Shards
- [shared-uplink](decisions/cluster/shared-uplink.md): Hosted sites share one uplink
- [silent-replica](decisions/cluster/silent-replica.md): Restarting beside a silent replica
- [site-traffic](decisions/cluster/site-traffic.md): The bytes of an upload
- [slow-leader-disk](decisions/cluster/slow-leader-disk.md): A replica with a slow disk
- [staged-releases](decisions/cluster/staged-releases.md): Staged releases
- [standbys-and-zones](decisions/cluster/standbys-and-zones.md): Standbys and zones
- [storage-simulation](decisions/cluster/storage-simulation.md): The seeded simulation runs the real storage and recovery
- [straggler-policy](decisions/cluster/straggler-policy.md): When to seal a round
- [task-bundle](decisions/cluster/task-bundle.md): The task is an immutable object in the ledger
- [upgrades](decisions/cluster/upgrades.md): Changing formats and rules in a running cluster
- [upload-path](decisions/cluster/upload-path.md): The upload path
- [upload-segments](decisions/cluster/upload-segments.md): Small uploads share a segment file

## Decisions: site

- [clearance](decisions/site/clearance.md): An offset needs a clearance
- [crate-borders](decisions/site/crate-borders.md): The borders of the site's crates
- [demo](decisions/site/demo.md): The demo's trial
- [history-sources](decisions/site/history-sources.md): Fetching history from the plant's systems
- [hosted-sites](decisions/site/hosted-sites.md): Many sites in one process
- [plant-connection](decisions/site/plant-connection.md): The connection to a plant
- [row-disclosure](decisions/site/row-disclosure.md): What a task may make an upload reveal
- [site-agent](decisions/site/site-agent.md): What the agent stores, and how it stays light
- [site-lease](decisions/site/site-lease.md): A policy acts only under a lease
- [state-support](decisions/site/state-support.md): Which states a site policy accepts

## Decisions: import

- [faults-in-live-feeds](decisions/import/faults-in-live-feeds.md): Gaps, damage and late lines in a live feed
- [import-ambiguities](decisions/import/import-ambiguities.md): Hidden cells, stated units and local times
- [log-import](decisions/import/log-import.md): Log import
- [resampler](decisions/import/resampler.md): One resampler on a fixed grid
- [signal-contracts](decisions/import/signal-contracts.md): Contracts instead of run-time guesses
- [sources-and-units](decisions/import/sources-and-units.md): Sources and units come from a file's structure

## Decisions: supervisor

- [account-inputs](decisions/supervisor/account-inputs.md): What may reach the accounts
- [advice](decisions/supervisor/advice.md): Advice: what the fleet has seen, and where a ramp starts
- [baseline-blocks](decisions/supervisor/baseline-blocks.md): Baseline blocks in every mode, fixed allowances, and a step journal
- [closed-loop](decisions/supervisor/closed-loop.md): What limits the closed loop
- [comfort-violations](decisions/supervisor/comfort-violations.md): Comfort violations from delayed effects
- [frozen-sensors](decisions/supervisor/frozen-sensors.md): When a constant reading is a fault
- [handover](decisions/supervisor/handover.md): A ramped setpoint returns first
- [lasting-cost](decisions/supervisor/lasting-cost.md): A suspected lasting cost gets long baseline blocks
- [loss-smoother](decisions/supervisor/loss-smoother.md): The loss is estimated by a Kalman smoother
- [measured-savings](decisions/supervisor/measured-savings.md): Measuring a saving for any period
- [period-report](decisions/supervisor/period-report.md): The report for a period
- [soft-sensors](decisions/supervisor/soft-sensors.md): Soft sensors
- [sum-of-months](decisions/supervisor/sum-of-months.md): A period is the sum of its months
- [supervisor](decisions/supervisor/supervisor.md): One supervisor instead of the trial's search
- [trial-equipment-faults](decisions/supervisor/trial-equipment-faults.md): Trials after an equipment fault
- [trials](decisions/supervisor/trials.md): Trials: how offsets move, and how a saving is measured

## Decisions: learner

- [baseline-tuning](decisions/learner/baseline-tuning.md): Tuning the baselines
- [bf16-products](decisions/learner/bf16-products.md): BF16 products
- [ceiling](decisions/learner/ceiling.md): The ceiling
- [compare-on-the-ledger](decisions/learner/compare-on-the-ledger.md): `compare` on the product's ledger
- [constraint-critic](decisions/learner/constraint-critic.md): The constraint critic
- [critic-targets](decisions/learner/critic-targets.md): What the critics learn from
- [dynamics-model](decisions/learner/dynamics-model.md): The sites' dynamics and behavior models
- [ensemble-merge](decisions/learner/ensemble-merge.md): The merge: probes, weights, the bound and the step
- [experiment-controls](decisions/learner/experiment-controls.md): The controls of `pessimist compare`
- [field-form](decisions/learner/field-form.md): The field form
- [first-round-cost](decisions/learner/first-round-cost.md): The cost of a site's first round
- [generalisation](decisions/learner/generalisation.md): Generalisation to other simulators
- [independent-simulator](decisions/learner/independent-simulator.md): An independent simulator
- [learner-bias](decisions/learner/learner-bias.md): Where the learner's bias came from
- [log-only-check](decisions/learner/log-only-check.md): A reference check from a log alone
- [minority-loss-at-equal-plants](decisions/learner/minority-loss-at-equal-plants.md): A loss at a large minority of equal plants is a limit of the fleet check
- [nearest-sites-and-sensor-noise](decisions/learner/nearest-sites-and-sensor-noise.md): Why small fleets stalled or ran away
- [network-kernels](decisions/learner/network-kernels.md): Network kernels
- [nightly-training-cost](decisions/learner/nightly-training-cost.md): The cost of a site's night
- [one-fleet-score](decisions/learner/one-fleet-score.md): One fleet score, and a gate without an exemption
- [own-log-policies](decisions/learner/own-log-policies.md): Policy files from the plant's own log
- [parallel-fit](decisions/learner/parallel-fit.md): Fitting a wide global policy
- [quarter-with-shifted-setpoints](decisions/learner/quarter-with-shifted-setpoints.md): A quarter whose setpoints are logged with an offset
- [releases-across-nights](decisions/learner/releases-across-nights.md): What protects a release across nights
- [robust-merge](decisions/learner/robust-merge.md): A merge that one site cannot set
- [sampled-merge](decisions/learner/sampled-merge.md): A merge whose work does not grow with the fleet
- [simulator](decisions/learner/simulator.md): The heating simulator and its operators
- [site-adaptation](decisions/learner/site-adaptation.md): Each site trains its own policy
- [site-contexts](decisions/learner/site-contexts.md): One set of weights, and an origin at each site
- [site-policies](decisions/learner/site-policies.md): Site policies, the veto and the fleet check
- [supervised-fleet-check](decisions/learner/supervised-fleet-check.md): A fleet check for supervised policies
- [template-reward](decisions/learner/template-reward.md): The district heating template's reward
- [tensor-and-policy-files](decisions/learner/tensor-and-policy-files.md): Tensor and policy files
- [trust-and-constants](decisions/learner/trust-and-constants.md): Trust, vetoes, and a policy that does not memorize plants
- [wide-critics](decisions/learner/wide-critics.md): Evaluating 120 critics of 20 MB
- [wide-explorers](decisions/learner/wide-explorers.md): The weight of a quarter that explores widely

## Measurements

- [baseline](measurements/baseline.md): The baseline commit
- [build-time](measurements/build-time.md): Build time
- [check-of-the-crate-borders](measurements/check-of-the-crate-borders.md): The new crate borders and the shorter manual, checked on the binary
- [ci-time](measurements/ci-time.md): The time of CI
- [faulty-quarters](measurements/faulty-quarters.md): First nights with a faulty quarter, and consecutive nights of 12 sites
- [figures-of-0-4-0](measurements/figures-of-0-4-0.md): The figures of 0.4.0
- [figures-of-earlier-builds](measurements/figures-of-earlier-builds.md): Figures of earlier builds
- [first-round](measurements/first-round.md): Where the first round of 120 sites goes
- [frozen-sensor-table](measurements/frozen-sensor-table.md): Measuring the check for frozen sensors
- [memory-of-long-runs](measurements/memory-of-long-runs.md): A node's memory in a long run
- [merge-rules](measurements/merge-rules.md): The merge's rules, and faulty quarters
- [night-speed](measurements/night-speed.md): The speed of a night
- [open-items-of-0-3-0](measurements/open-items-of-0-3-0.md): Faults, misses and unread changes of the 0.3.0 work
- [promise-check-at-2000-sites](measurements/promise-check-at-2000-sites.md): The promises, checked at 2,000 sites
- [promise-check-of-tasks-and-shards](measurements/promise-check-of-tasks-and-shards.md): The promises, checked on tasks, shards, history files and staged releases
- [promise-check-of-the-archive](measurements/promise-check-of-the-archive.md): The promises, checked on the archive, standbys and segments
- [promise-check-with-shards](measurements/promise-check-with-shards.md): The promises with 2,000 sites and shards
- [promise-check](measurements/promise-check.md): The promises and the known cases, checked on the unreleased 0.3.0
- [races-in-operations-tests](measurements/races-in-operations-tests.md): Races in the operations tests
- [races-in-other-tests](measurements/races-in-other-tests.md): Races in the tests outside `tests/operations`
- [scenario-coverage](measurements/scenario-coverage.md): The regression scenarios of 0.2.0 and 0.3.0 on release 0.4.0
- [second-reading-of-gate-and-recovery](measurements/second-reading-of-gate-and-recovery.md): Second reading of the tests of the gate, the task bundle and `recover`
- [second-reading-of-import-gate-and-smoother](measurements/second-reading-of-import-gate-and-smoother.md): Second reading of import, the gate and the loss smoother
- [second-reading-of-resampler-and-learner](measurements/second-reading-of-resampler-and-learner.md): Second reading of the resampler's and the learner's tests
- [second-reading-of-tasks-and-limits](measurements/second-reading-of-tasks-and-limits.md): A second reading of the changed tests and the closed bugs
- [second-reading-of-the-supervisor](measurements/second-reading-of-the-supervisor.md): Second reading of the supervisor's, the filter's and the lease's tests
- [second-reading](measurements/second-reading.md): Second reading of the tests that changed since 0.2.0
- [separate-machines](measurements/separate-machines.md): Slow links, 1,000 sites and power loss on separate machines
- [site-model-ablations](measurements/site-model-ablations.md): What the site model needs
- [where-the-time-goes](measurements/where-the-time-goes.md): Where the time of a night with 15,000 sites goes
- [where-the-years-saving-is-lost](measurements/where-the-years-saving-is-lost.md): Where the year's saving is lost
- [year-against-release-0-3-0](measurements/year-against-release-0-3-0.md): The year benchmark against release 0.3.0
- [year-benchmark](measurements/year-benchmark.md): The year benchmark
- [year-without-constraints](measurements/year-without-constraints.md): A year without declared constraints

## Open bugs

- [best-quarter-far-from-the-others](bugs/open/bug-best-quarter-far-from-the-others.md): The policy leaves a well-run quarter whose logs are far from all others
- [corrected-unit-is-ignored](bugs/open/bug-corrected-unit-is-ignored.md): A corrected unit needs a setting
- [critics-and-site-policies](bugs/open/bug-critics-and-site-policies.md): Critics hardly decided what plants run, and sites trained no policy (partly open)
- [decimal-pump-names-are-merged](bugs/open/bug-decimal-pump-names-are-merged.md): The actions of the pumps `1.1` and `1.2` are merged
- [earlier-file-keeps-integers](bugs/open/bug-earlier-file-keeps-integers.md): A copy in an earlier file can conflict with a later correction
- [experiment-copies-pass-no-gate](bugs/open/bug-experiment-copies-pass-no-gate.md): The copies around an experiment pass no gate
- [far-shifted-quarter-without-roles](bugs/open/bug-far-shifted-quarter-without-roles.md): A quarter that logs its setpoints far too low can ruin the shared policy
- [first-policy-never-initialized](bugs/open/bug-first-policy-never-initialized.md): Alternating sizes kept a fleet from its first policy (partly open)
- [fleet-check-prefers-early-version](bugs/open/bug-fleet-check-prefers-early-version.md): The fleet check preferred an early, worse version (partly open)
- [gradient-ratio-gives-private-price](bugs/open/bug-gradient-ratio-gives-private-price.md): The ratio of two gradients gives a private price
- [history-grows-without-bound](bugs/open/bug-history-grows-without-bound.md): Some costs grow with the history, or while a replica is down
- [hostile-policy-exceeds-fortnight-bound](bugs/open/bug-hostile-policy-exceeds-fortnight-bound.md): A hostile policy can exceed the harm bounds in a cold fortnight (open)
- [leader-cannot-replicate-behind-proxy](bugs/open/bug-leader-cannot-replicate-behind-proxy.md): A leader whose large Raft messages are lost behind a proxy keeps leading
- [learned-policy-exceeds-fortnight-bound](bugs/open/bug-learned-policy-exceeds-fortnight-bound.md): A learned policy can lose over 5% in a fortnight (open)
- [many-tasks-narrow-down-a-row](bugs/open/bug-many-tasks-narrow-down-a-row.md): An administrator can narrow down a row's value with many tasks
- [noise-hides-lasting-cost](bugs/open/bug-noise-hides-lasting-cost.md): Noise hides a cost that builds up over days (open)
- [policy-file-overrides-operator](bugs/open/bug-policy-file-overrides-operator.md): A policy file overrides an operator's reaction to a fault (open)
- [policy-still-declines-after-peak](bugs/open/bug-policy-still-declines-after-peak.md): A run's policy still declines after its peak on some tasks (open)
- [postgres-p521-key-allows-no-tls](bugs/open/bug-postgres-p521-key-allows-no-tls.md): A PostgreSQL server with a P-521 key allows no TLS
- [quarter-errs-near-the-policy](bugs/open/bug-quarter-errs-near-the-policy.md): A quarter that errs only near the policy leads it (X2, partly open)
- [reference-error-pauses-harmless-advice](bugs/open/bug-reference-error-pauses-harmless-advice.md): The reference's error pauses harmless advice (open)
- [replaced-authority-at-offline-site](bugs/open/bug-replaced-authority-at-offline-site.md): A site that missed a rotation trusts the replaced authority (J30, open)
- [residual-violations](bugs/open/bug-residual-violations.md): Policy files still add some violations (partly open)
- [restore-loses-upload-lists](bugs/open/bug-restore-loses-upload-lists.md): A recovery from a backup loses the later upload lists (open)
- [rotation-misses-unrecorded-revocation](bugs/open/bug-rotation-misses-unrecorded-revocation.md): A rotation of a stopped cluster misses a revocation that its machine has not stored (open)
- [sandbox-rename-crosses-mounts](bugs/open/bug-sandbox-rename-crosses-mounts.md): A reference command cannot rename or link a file into an allowed path
- [scores-below-release-0-2-0](bugs/open/bug-scores-below-release-0-2-0.md): Small fleets score below release 0.2.0 (on some seeds; open)
- [sensor-rests-from-the-start](bugs/open/bug-sensor-rests-from-the-start.md): A constraint's sensor that fails to a rest value before any advice hides violations (open)
- [shared-policy-on-unlike-plants](bugs/open/bug-shared-policy-on-unlike-plants.md): The shared policy loses on unlike plants (partly open)
- [shutdown-makes-price-change-a-fault](bugs/open/bug-shutdown-makes-price-change-a-fault.md): After a shutdown, a price change is flagged as a meter's step
- [sites-keep-other-tasks-decisions](bugs/open/bug-sites-keep-other-tasks-decisions.md): A site keeps the decision records of other tasks
- [small-coefficient-leaves-product-unclamped](bugs/open/bug-small-coefficient-leaves-product-unclamped.md): The square root of a product of 0 drops its rows
- [tag-description-needs-the-tag-name](bugs/open/bug-tag-description-needs-the-tag-name.md): A unit in a tag's description counts only after the tag's exact name
- [trial-exceeds-old-limits](bugs/open/bug-trial-exceeds-old-limits.md): A trial moves faster and further than the tests of 0.2.0 allowed (open)
- [trial-needs-a-night](bugs/open/bug-trial-needs-a-night.md): A trial at a plant without variation saves nothing before the next night (open)
- [unlogged-combinations](bugs/open/bug-unlogged-combinations.md): The policy enters combinations that no site has logged
- [update-time-beside-a-renamed-time](bugs/open/bug-update-time-beside-a-renamed-time.md): An update time can become the merge key if the task renames its time
- [worker-key-commits-reference-command](bugs/open/bug-worker-key-commits-reference-command.md): A worker's key can commit a reference command
- [year-saving-below-release-0-3-0](bugs/open/bug-year-saving-below-release-0-3-0.md): Plants may save less over a year than with release 0.3.0 (open)

## Fixed bugs: cluster

- [abandon-leaves-seal-under-other-path](bugs/fixed/cluster/bug-abandon-leaves-seal-under-other-path.md): `recover --abandon` left the attached archive sealed under another path
- [abandon-strands-started-replica](bugs/fixed/cluster/bug-abandon-strands-started-replica.md): A replica that had begun an abandoned recovery never rejoined
- [abandoned-epoch-shadows-archive](bugs/fixed/cluster/bug-abandoned-epoch-shadows-archive.md): An abandoned recovery hid the current archive
- [abandoned-recovery-demotes-archive](bugs/fixed/cluster/bug-abandoned-recovery-demotes-archive.md): An archive was never complete again after an abandoned recovery from it
- [abandoned-restore](bugs/fixed/cluster/bug-abandoned-restore.md): An abandoned restore later replaced a working cluster
- [activate-ignores-further-task-proposal](bugs/fixed/cluster/bug-activate-ignores-further-task-proposal.md): `tasks activate` ignored a further task's proposal
- [activate-selects-other-task](bugs/fixed/cluster/bug-activate-selects-other-task.md): `tasks activate` activated another task's proposal
- [admitted-node-brings-its-epoch](bugs/fixed/cluster/bug-admitted-node-brings-its-epoch.md): Adding the machine of a backup test stopped or reverted the cluster
- [agents-first-upgrade-from-0-3-0](bugs/fixed/cluster/bug-agents-first-upgrade-from-0-3-0.md): The changelog's order of the upgrade stopped every policy in a cluster of 0.3.0
- [allowed-path-exposes-shared-memory](bugs/fixed/cluster/bug-allowed-path-exposes-shared-memory.md): One allowed directory below `/dev/shm` gave a command all of it
- [applied-withdrawal-not-stored](bugs/fixed/cluster/bug-applied-withdrawal-not-stored.md): A site applied a withdrawal that it could not return
- [archive-copy-counts-as-complete](bugs/fixed/cluster/bug-archive-copy-counts-as-complete.md): A copy of the archive counted as a complete source
- [archive-recreated-on-own-disk](bugs/fixed/cluster/bug-archive-recreated-on-own-disk.md): The leader created a lost archive again on its own disk
- [attempts-counted-in-rows](bugs/fixed/cluster/bug-attempts-counted-in-rows.md): A fast feed hid a candidate's short attempts
- [audit-blames-recovery-for-late-upload](bugs/fixed/cluster/bug-audit-blames-recovery-for-late-upload.md): A site's audit reported a late upload that a recovery lost as a violation
- [audit-excuses-later-loss-after-recovery](bugs/fixed/cluster/bug-audit-excuses-later-loss-after-recovery.md): After a recovery, the later loss of an earlier model was excused
- [audit-excuses-new-uploads](bugs/fixed/cluster/bug-audit-excuses-new-uploads.md): After a restore, a site's audit excused the loss of new uploads
- [audit-never-compares-shard](bugs/fixed/cluster/bug-audit-never-compares-shard.md): `audit` warned of each shard, and compared none
- [audit-omits-other-nodes](bugs/fixed/cluster/bug-audit-omits-other-nodes.md): `audit` compared only the voters' ledgers
- [audit-reports-outage-as-violation](bugs/fixed/cluster/bug-audit-reports-outage-as-violation.md): `audit` reported an outage as broken promises
- [backup-drops-forgotten-model](bugs/fixed/cluster/bug-backup-drops-forgotten-model.md): A backup's intact copy of a forgotten model could not be recovered
- [backup-erases-task-directory](bugs/fixed/cluster/bug-backup-erases-task-directory.md): A backup replaced its task directory with an empty one
- [backup-fails-during-election](bugs/fixed/cluster/bug-backup-fails-during-election.md): `backup` failed if the quorum was away for a moment
- [backup-fails-forever-after-lost-model](bugs/fixed/cluster/bug-backup-fails-forever-after-lost-model.md): After a restore that lost an old model, every `backup` exited with 1
- [backup-fails-on-scratch-files](bugs/fixed/cluster/bug-backup-fails-on-scratch-files.md): `backup` failed if a file of the task directory disappeared
- [backup-of-0-4-0-loses-later-records](bugs/fixed/cluster/bug-backup-of-0-4-0-loses-later-records.md): `backup` replaced a later backup that release 0.4.0 had written
- [backup-replaced-after-disk-rollback](bugs/fixed/cluster/bug-backup-replaced-after-disk-rollback.md): `backup` replaced a backup that held a withdrawal which the cluster had lost
- [backup-replaces-fuller-backup](bugs/fixed/cluster/bug-backup-replaces-fuller-backup.md): A backup of the cluster replaced one that held more
- [backup-replaces-later-receipts-and-tags](bugs/fixed/cluster/bug-backup-replaces-later-receipts-and-tags.md): A backup replaced one with later receipts and tags
- [backup-replaces-task-with-outdated-copy](bugs/fixed/cluster/bug-backup-replaces-task-with-outdated-copy.md): A backup on a rebuilt replica replaced the saved task with an outdated one
- [backup-test-captures-sites](bugs/fixed/cluster/bug-backup-test-captures-sites.md): A backup test took plants away from the cluster (backup-test-captures-sites)
- [backup-test-stops-cluster-after-move](bugs/fixed/cluster/bug-backup-test-stops-cluster-after-move.md): A backup test on a moved replica's former machine stopped the cluster (backup-test-stops-cluster-after-move)
- [backup-with-read-only-credentials](bugs/fixed/cluster/bug-backup-with-read-only-credentials.md): With read-only credentials, backups ended with the first certificate
- [better-version-not-compared](bugs/fixed/cluster/bug-better-version-not-compared.md): A run released nothing if the release had changed after its last merge
- [blocked-log-output](bugs/fixed/cluster/bug-blocked-log-output.md): A process stopped working while its log output blocked
- [bundle-includes-log-of-plain-site-config](bugs/fixed/cluster/bug-bundle-includes-log-of-plain-site-config.md): A bundle held the logs that `sites/` named or linked to
- [bundle-omits-simulator-data-directory](bugs/fixed/cluster/bug-bundle-omits-simulator-data-directory.md): After `init`, a bundle omitted the simulator's directory `data`
- [burst-overruns-disk-reserve](bugs/fixed/cluster/bug-burst-overruns-disk-reserve.md): A burst of uploads overruns the disk reserve
- [changed-command-fails-run](bugs/fixed/cluster/bug-changed-command-fails-run.md): A new leader fails the run after another reference command was installed
- [changed-simulator-keeps-release-score](bugs/fixed/cluster/bug-changed-simulator-keeps-release-score.md): The best version kept its score after an accepted change of the simulator
- [changed-witness-reuses-version-number](bugs/fixed/cluster/bug-changed-witness-reuses-version-number.md): A revocation or an enrolment during a recovery removed the witnesses of an outage
- [check-below-reserve-rotates-leadership](bugs/fixed/cluster/bug-check-below-reserve-rotates-leadership.md): A check whose own files took the disk below the reserve rotated the leadership for ever
- [check-input-change-unnoticed](bugs/fixed/cluster/bug-check-input-change-unnoticed.md): Some changes of a command's inputs kept the baselines
- [check-outage-skips-first-fit](bugs/fixed/cluster/bug-check-outage-skips-first-fit.md): An outage of the check skipped the first fit
- [check-that-fills-disk-never-fails](bugs/fixed/cluster/bug-check-that-fills-disk-never-fails.md): A reference command that filled the disk was repeated for ever
- [conflicting-uploads-fill-disks](bugs/fixed/cluster/bug-conflicting-uploads-fill-disks.md): Conflicting uploads fill the disks
- [copied-directories](bugs/fixed/cluster/bug-copied-directories.md): A copy of a directory passed for its original
- [copy-listed-with-earlier-run](bugs/fixed/cluster/bug-copy-listed-with-earlier-run.md): `versions list` gave an experiment's first version an earlier run
- [copy-sampler-misses-pending-uploads](bugs/fixed/cluster/bug-copy-sampler-misses-pending-uploads.md): The fault test's sampler missed pending uploads under load
- [corrupt-task-files-not-replaced](bugs/fixed/cluster/bug-corrupt-task-files-not-replaced.md): A corrupt copy of a task's files was deleted and not replaced
- [cost-tag-with-sensors-base-name](bugs/fixed/cluster/bug-cost-tag-with-sensors-base-name.md): A price was uploaded if its tag differed from a sensor's only by the unit
- [create-node-blocked](bugs/fixed/cluster/bug-create-node-blocked.md): A removed node blocks `create-node`
- [damaged-earlier-attachment-fails-recovery](bugs/fixed/cluster/bug-damaged-earlier-attachment-fails-recovery.md): Damage to a replaced attachment failed a recovery
- [dashboard-hint-lifts-other-hold](bugs/fixed/cluster/bug-dashboard-hint-lifts-other-hold.md): The dashboard's advice ended another task's hold
- [deferred-late-upload-stalls-round](bugs/fixed/cluster/bug-deferred-late-upload-stalls-round.md): The deferral of a late upload left its round without a quorum
- [delayed-activation-undoes-run-task](bugs/fixed/cluster/bug-delayed-activation-undoes-run-task.md): A delayed activation undid `runs start --task FILE`
- [delayed-invitation-moves-site](bugs/fixed/cluster/bug-delayed-invitation-moves-site.md): A delayed invitation undid a later one to another task
- [delayed-removal-after-repeated-addition](bugs/fixed/cluster/bug-delayed-removal-after-repeated-addition.md): A delayed removal could follow the addition of a present member
- [delayed-resume-ends-automatic-rollback-hold](bugs/fixed/cluster/bug-delayed-resume-ends-automatic-rollback-hold.md): A delayed resume ended the hold of the cluster's rollback
- [delayed-schedule-undoes-task-activation](bugs/fixed/cluster/bug-delayed-schedule-undoes-task-activation.md): A delayed schedule undid a later activation
- [delayed-tag-of-another-task](bugs/fixed/cluster/bug-delayed-tag-of-another-task.md): A delayed tag could undo its removal
- [delayed-totals-outlast-consent](bugs/fixed/cluster/bug-delayed-totals-outlast-consent.md): A delayed request stored a site's totals after their deletion
- [deleted-archive-copy-blocks-abandon](bugs/fixed/cluster/bug-deleted-archive-copy-blocks-abandon.md): A deleted copy of the archive blocked `recover --abandon`
- [description-reads-stall-run](bugs/fixed/cluster/bug-description-reads-stall-run.md): One site's requests for run descriptions stopped a run
- [descriptor-reserve-too-small](bugs/fixed/cluster/bug-descriptor-reserve-too-small.md): At a low limit on open files, the sites' connections left none for blobs and Raft
- [detach-after-recovery-loses-models](bugs/fixed/cluster/bug-detach-after-recovery-loses-models.md): A detachment discarded the only copy of most models
- [detached-archive-loses-models](bugs/fixed/cluster/bug-detached-archive-loses-models.md): A recovery from a detached archive wrote no model
- [documents-contradict-each-other](bugs/fixed/cluster/bug-documents-contradict-each-other.md): The documents contradicted each other and the brief
- [driver-stack-overflow](bugs/fixed/cluster/bug-driver-stack-overflow.md): The leader aborted with a stack overflow
- [earlier-withdrawal-described-as-current](bugs/fixed/cluster/bug-earlier-withdrawal-described-as-current.md): An earlier withdrawal was described as the current one
- [epoch-guard](bugs/fixed/cluster/bug-epoch-guard.md): The guard of an override accepted what it could not verify
- [epoch-takeover](bugs/fixed/cluster/bug-epoch-takeover.md): Any higher epoch replaced the cluster
- [exclusion-test-under-load](bugs/fixed/cluster/bug-exclusion-test-under-load.md): An exclusion test assumed that a restart takes under a second
- [exhausted-descriptors-final-error](bugs/fixed/cluster/bug-exhausted-descriptors-final-error.md): A node without free file descriptors refused a run with a final error
- [existing-page-mode](bugs/fixed/cluster/bug-existing-page-mode.md): An existing plant page stayed readable (existing-plant-page-stays-readable)
- [experiment-flags-sites](bugs/fixed/cluster/bug-experiment-flags-sites.md): An experiment flagged and cleared sites
- [experiment-merge-delays-scheduled-run](bugs/fixed/cluster/bug-experiment-merge-delays-scheduled-run.md): An experiment's merge delayed the scheduled run
- [experiment-version-number-after-stale-archive](bugs/fixed/cluster/bug-experiment-version-number-after-stale-archive.md): An experiment that started as the archive failed could lose its first version's number
- [fail-on-skip](bugs/fixed/cluster/bug-fail-on-skip.md): An expected failure failed CI
- [failed-call-keeps-outdated-check](bugs/fixed/cluster/bug-failed-call-keeps-outdated-check.md): One failed call let a leader keep an outdated check
- [failed-renewal-hides-expiry](bugs/fixed/cluster/bug-failed-renewal-hides-expiry.md): A renewal that the site cannot store hides the certificate's expiry
- [failover-drops-release](bugs/fixed/cluster/bug-failover-drops-release.md): A change of the leader in a run's last round dropped the release
- [fast-clock-at-restore-blocks-next-restore](bugs/fixed/cluster/bug-fast-clock-at-restore-blocks-next-restore.md): After a restore under a fast clock, sites refuse the next one (fast-clock-at-restore-blocks-next-restore)
- [fast-site-clock-repeats-renewal](bugs/fixed/cluster/bug-fast-site-clock-repeats-renewal.md): A site whose clock is far ahead renews its certificate every 10 s
- [fault-test-reads-earlier-lease](bugs/fixed/cluster/bug-fault-test-reads-earlier-lease.md): A fault campaign read the lease of an earlier cluster
- [fault-test-reboot-keeps-file-system](bugs/fixed/cluster/bug-fault-test-reboot-keeps-file-system.md): The fault test's reboot keeps the old file system
- [first-backup-not-durable](bugs/fixed/cluster/bug-first-backup-not-durable.md): A first backup did not sync its new directories
- [first-tls-user-limits-curves](bugs/fixed/cluster/bug-first-tls-user-limits-curves.md): The first TLS client of a process decided which curves all could use
- [forbidden-release-after-restore](bugs/fixed/cluster/bug-forbidden-release-after-restore.md): After a restore, a policy outside the task's new limits kept the release
- [forced-restore-ignores-late-withdrawal](bugs/fixed/cluster/bug-forced-restore-ignores-late-withdrawal.md): After a forced restore, a late site's withdrawal and revocations were discarded
- [forced-sensor](bugs/fixed/cluster/bug-forced-sensor.md): A forced OPC UA value counted as a reading
- [forgotten-task-uses-up-site-name](bugs/fixed/cluster/bug-forgotten-task-uses-up-site-name.md): A forgotten `--task` used up a site's name
- [format-byte-keeps-replica-failed](bugs/fixed/cluster/bug-format-byte-keeps-replica-failed.md): A flipped format byte keeps a replica failed
- [from-backup-issues-revoked-operator](bugs/fixed/cluster/bug-from-backup-issues-revoked-operator.md): `cluster create --from-backup` issued credentials under a revoked name
- [full-copy-on-write-disk](bugs/fixed/cluster/bug-full-copy-on-write-disk.md): A full copy-on-write disk stops commits (a limit after a snapshot)
- [full-disk-test-timed-out](bugs/fixed/cluster/bug-full-disk-test-timed-out.md): A test of the full disk's recovery timed out once (cause not established)
- [full-disks-fail-run](bugs/fixed/cluster/bug-full-disks-fail-run.md): Full disks failed a run with a reference command, instead of delaying it
- [full-leader-disk-stalls-run](bugs/fixed/cluster/bug-full-leader-disk-stalls-run.md): A leader's full disk stalled a run
- [hang-in-first-cycle-slows-rounds](bugs/fixed/cluster/bug-hang-in-first-cycle-slows-rounds.md): A site that hangs in its first cycle slows the rounds
- [harmful-candidate-spends-no-budget](bugs/fixed/cluster/bug-harmful-candidate-spends-no-budget.md): A candidate that doubled the cost was never rolled back
- [held-site-misses-withdrawal-after-forced-restore](bugs/fixed/cluster/bug-held-site-misses-withdrawal-after-forced-restore.md): A held site missed a withdrawal whose number a forced restore used again
- [hidden-row](bugs/fixed/cluster/bug-hidden-row.md): A flipped bit hid a row on a running replica (J10)
- [hidden-voter](bugs/fixed/cluster/bug-hidden-voter.md): `worker = true` left a hidden voter
- [hung-archive-directory-exhausts-threads](bugs/fixed/cluster/bug-hung-archive-directory-exhausts-threads.md): A hung archive directory stopped every replica after 47 minutes
- [hung-check-timeouts](bugs/fixed/cluster/bug-hung-check-timeouts.md): A hung check cost more than two timeouts in a task's first round
- [hung-disk-goes-unreported](bugs/fixed/cluster/bug-hung-disk-goes-unreported.md): A leader with a hung disk kept its term (leader-on-hung-network-volume, low-space-hides-hung-leader-disk)
- [hung-follower-check-stalls-run](bugs/fixed/cluster/bug-hung-follower-check-stalls-run.md): A command that hung on one follower delayed every run
- [hung-task-directory](bugs/fixed/cluster/bug-hung-task-directory.md): A leader whose task directory hung kept leading
- [idle-connections-starve-sites](bugs/fixed/cluster/bug-idle-connections-starve-sites.md): Idle connections kept sites out
- [impaired-leader](bugs/fixed/cluster/bug-impaired-leader.md): A leader that could not work kept its term
- [init-units](bugs/fixed/cluster/bug-init-units.md): `init` drafted limits and units that were wrong
- [initial-version-number-after-stale-archive](bugs/fixed/cluster/bug-initial-version-number-after-stale-archive.md): An initial version's number could return after a recovery from a stale archive
- [intact-shard-uploads-rejected-as-lost](bugs/fixed/cluster/bug-intact-shard-uploads-rejected-as-lost.md): An upload with two intact copies was rejected as lost
- [interrupted-abandon-deletes-authority](bugs/fixed/cluster/bug-interrupted-abandon-deletes-authority.md): An interrupted `recover --abandon` deleted the cluster directory's keys
- [interrupted-recover-leaves-seal](bugs/fixed/cluster/bug-interrupted-recover-leaves-seal.md): `--abandon` could not remove the seal of an interrupted `recover URL`
- [interrupted-rotation](bugs/fixed/cluster/bug-interrupted-rotation.md): An interrupted rotation destroyed keys (interrupted-rotation-locks-out)
- [isolated-old-majority](bugs/fixed/cluster/bug-isolated-old-majority.md): An old majority's work after an override (J11)
- [kill-during-first-start](bugs/fixed/cluster/bug-kill-during-first-start.md): A kill during the first start leaves a cluster that never starts
- [large-fleet-upload-never-resumes](bugs/fixed/cluster/bug-large-fleet-upload-never-resumes.md): In a fleet of 1,000 sites, an agent never resumed a broken upload
- [large-heartbeat-stalls-cluster](bugs/fixed/cluster/bug-large-heartbeat-stalls-cluster.md): One site's large heartbeat stalled the cluster, even after its revocation
- [large-heartbeat](bugs/fixed/cluster/bug-large-heartbeat.md): One large heartbeat broke the replicas' pings
- [late-malformed-upload-reason](bugs/fixed/cluster/bug-late-malformed-upload-reason.md): A malformed upload that was also late got `run_finished`
- [late-operator-request](bugs/fixed/cluster/bug-late-operator-request.md): A late request undid a later change
- [late-replica-blocks-backups](bugs/fixed/cluster/bug-late-replica-blocks-backups.md): A model that was lost beside a late replica failed every later `backup` and `audit`
- [late-replica-revives-replaced-key](bugs/fixed/cluster/bug-late-replica-revives-replaced-key.md): A change of status made a recovery ignore a late replacement of the site's key
- [late-site-withdrawal-lost](bugs/fixed/cluster/bug-late-site-withdrawal-lost.md): A restore discarded the withdrawal that a late site returned
- [late-upload-demotes-complete-archive](bugs/fixed/cluster/bug-late-upload-demotes-complete-archive.md): A late upload made a complete archive count as incomplete
- [late-uploads-hold-missing-sites](bugs/fixed/cluster/bug-late-uploads-hold-missing-sites.md): Late uploads each hold the round's list of missing sites
- [leader-change-counts-as-simulator-change](bugs/fixed/cluster/bug-leader-change-counts-as-simulator-change.md): After an election, runs failed as if the simulator had changed
- [leader-inbound-blocked-stall](bugs/fixed/cluster/bug-leader-inbound-blocked-stall.md): A leader that accepted no connections kept the leadership
- [leader-keeps-outdated-check](bugs/fixed/cluster/bug-leader-keeps-outdated-check.md): A leader kept an outdated check that the files' digests could not expose
- [leader-loses-large-packets](bugs/fixed/cluster/bug-leader-loses-large-packets.md): A leader whose large packets are lost keeps its term
- [leader-without-archive-keeps-leadership](bugs/fixed/cluster/bug-leader-without-archive-keeps-leadership.md): A leader that could not use the archive kept the leadership
- [leader-yields-to-older-check](bugs/fixed/cluster/bug-leader-yields-to-older-check.md): A leader with the new check yielded to a replica with the old one
- [leadership-alternates-between-tasks](bugs/fixed/cluster/bug-leadership-alternates-between-tasks.md): Two tasks passed the leadership back and forth until a run failed
- [linked-export-is-bundled](bugs/fixed/cluster/bug-linked-export-is-bundled.md): A linked export in another format was bundled with the task
- [linked-log-in-task-directory-is-bundled](bugs/fixed/cluster/bug-linked-log-in-task-directory-is-bundled.md): A linked log was bundled if the task's directory was the log directory
- [local-summary-hides-failure](bugs/fixed/cluster/bug-local-summary-hides-failure.md): A failed night of `local` was recorded as cancelled
- [local-summary-status-null](bugs/fixed/cluster/bug-local-summary-status-null.md): docs/local.md did not say that a night without a run has the status `null`
- [lock-outlives-its-holder](bugs/fixed/cluster/bug-lock-outlives-its-holder.md): The lock of a data directory outlived the override that held it
- [lost-disk-with-new-ports](bugs/fixed/cluster/bug-lost-disk-with-new-ports.md): `local` hangs after a lost disk and a taken port
- [lost-model-blocks-new-voter](bugs/fixed/cluster/bug-lost-model-blocks-new-voter.md): A lost model that the ledger still names blocked a new voter beside a dead one
- [lost-model-stays-in-ledger](bugs/fixed/cluster/bug-lost-model-stays-in-ledger.md): A model that a recovery had lost blocked later operations
- [lost-task-files-are-not-reported](bugs/fixed/cluster/bug-lost-task-files-are-not-reported.md): Nothing reported the task files that a recovery lost
- [lower-scores-refuse-rounds](bugs/fixed/cluster/bug-lower-scores-refuse-rounds.md): A reference command that scores everything lower gets every round refused
- [majority-waits-after-reboot](bugs/fixed/cluster/bug-majority-waits-after-reboot.md): A running majority waited after a reboot beside a silent replica
- [malformed-upload-of-cancelled-run](bugs/fixed/cluster/bug-malformed-upload-of-cancelled-run.md): A malformed upload for a cancelled run was rejected as `run_finished`
- [manifest-gains-members](bugs/fixed/cluster/bug-manifest-gains-members.md): A manifest gained a member with each rotation of the signing key
- [memory-snapshot](bugs/fixed/cluster/bug-memory-snapshot.md): A replica resumed from a memory snapshot forgot acknowledgements
- [min-grace-skips-last-site](bugs/fixed/cluster/bug-min-grace-skips-last-site.md): From 200 sites on, the minimum grace did not wait for every live site
- [min-grace-waits-for-dead-site](bugs/fixed/cluster/bug-min-grace-waits-for-dead-site.md): Every round waited the whole minimum grace for a site that had never sent a heartbeat
- [missed-nights-not-recorded](bugs/fixed/cluster/bug-missed-nights-not-recorded.md): Missed nights are not recorded as failed runs
- [missed-ping-restarts-slow-check](bugs/fixed/cluster/bug-missed-ping-restarts-slow-check.md): One missed ping restarted a follower's reference command
- [mistyped-revocation-looks-successful](bugs/fixed/cluster/bug-mistyped-revocation-looks-successful.md): `keys revoke` reported success for a mistyped name
- [mixed-builds-restore-stops-replicas](bugs/fixed/cluster/bug-mixed-builds-restore-stops-replicas.md): Replicas of an earlier 0.3.0 build could not decode new commands
- [moved-replica-unreachable](bugs/fixed/cluster/bug-moved-replica-unreachable.md): A follower kept the old address of a moved replica
- [moved-replica-votes-twice](bugs/fixed/cluster/bug-moved-replica-votes-twice.md): A moved replica and its original both voted
- [moved-replica-yields-to-original](bugs/fixed/cluster/bug-moved-replica-yields-to-original.md): A moved replica took itself for a copy of its superseded original
- [new-node-warns-of-discarded-state](bugs/fixed/cluster/bug-new-node-warns-of-discarded-state.md): A new node warned that it discarded its state
- [new-policy-skips-gate](bugs/fixed/cluster/bug-new-policy-skips-gate.md): A new policy's first version skipped the 2% gate
- [newer-backup-refuses-restored-history](bugs/fixed/cluster/bug-newer-backup-refuses-restored-history.md): A newer backup refused a restored cluster's history (newer-backup-refuses-restored-history)
- [night-without-better-candidate](bugs/fixed/cluster/bug-night-without-better-candidate.md): A night without a better candidate failed
- [no-withdrawal-after-restore-of-early-backup](bugs/fixed/cluster/bug-no-withdrawal-after-restore-of-early-backup.md): After the restore of a backup without versions, `releases withdraw` was refused
- [node-list-without-leader](bugs/fixed/cluster/bug-node-list-without-leader.md): `nodes list` showed no leader
- [nodes-add-stops-agents](bugs/fixed/cluster/bug-nodes-add-stops-agents.md): Adding a node that created its own cluster stops agents
- [noisy-check-waits-for-dead-replica](bugs/fixed/cluster/bug-noisy-check-waits-for-dead-replica.md): Rounding errors stopped a run while a replica was down
- [old-archive-copy-counts-as-complete](bugs/fixed/cluster/bug-old-archive-copy-counts-as-complete.md): A copy of the archive from before an earlier recovery counted as complete
- [old-disk-of-sole-replica](bugs/fixed/cluster/bug-old-disk-of-sole-replica.md): The old disk of a cluster that grew from one replica elected itself
- [old-list-lifts-saved-suspension](bugs/fixed/cluster/bug-old-list-lifts-saved-suspension.md): A list of 0.2.0 lifted a suspension that the backup held
- [one-of-five-never-excluded](bugs/fixed/cluster/bug-one-of-five-never-excluded.md): One dead replica of five was never excluded
- [one-site-floods-valid-requests](bugs/fixed/cluster/bug-one-site-floods-valid-requests.md): One site's valid requests could more than double the others' rounds
- [one-way-links-stall-scoring](bugs/fixed/cluster/bug-one-way-links-stall-scoring.md): Two replicas that could not call the others stalled rounds for 40 s
- [other-disk-demotes-archive](bugs/fixed/cluster/bug-other-disk-demotes-archive.md): `--other-disk` turned a complete archive into a backup
- [outage-during-recovery-reuses-version-number](bugs/fixed/cluster/bug-outage-during-recovery-reuses-version-number.md): An outage during a recovery gave version numbers a second hash
- [outdated-check-on-leader](bugs/fixed/cluster/bug-outdated-check-on-leader.md): A leader with an outdated check released worse versions
- [outdated-root-refuses-sites](bugs/fixed/cluster/bug-outdated-root-refuses-sites.md): A recovery with an earlier copy of `root` refused the sites
- [outdated-task-on-node](bugs/fixed/cluster/bug-outdated-task-on-node.md): One node's outdated task.toml changed the cluster's task
- [override-forgets-awaited-sites](bugs/fixed/cluster/bug-override-forgets-awaited-sites.md): An override during a restore forgot the awaited sites that the backup lacked
- [override-omits-slow-survivor](bugs/fixed/cluster/bug-override-omits-slow-survivor.md): An override omitted a survivor that answered late
- [override-publishes-uncommitted-version](bugs/fixed/cluster/bug-override-publishes-uncommitted-version.md): An override gave a published version a second hash (override-publishes-uncommitted-version)
- [oversized-entry-stalls-cluster](bugs/fixed/cluster/bug-oversized-entry-stalls-cluster.md): One oversized request stopped all commits, also after a restart
- [paused-leader-deletes-merge-state](bugs/fixed/cluster/bug-paused-leader-deletes-merge-state.md): A former leader could delete the archive's current merge state
- [per-call-logs-end-input-watch](bugs/fixed/cluster/bug-per-call-logs-end-input-watch.md): One log per call ended the watch for added and removed inputs
- [per-site-constraint-keeps-policy](bugs/fixed/cluster/bug-per-site-constraint-keeps-policy.md): A constraint that became `per_site` started no new policy
- [pilot-alarm-lost-on-broken-link](bugs/fixed/cluster/bug-pilot-alarm-lost-on-broken-link.md): One broken link hid a pilot's alarm from the leader
- [ping-backlog-never-drains](bugs/fixed/cluster/bug-ping-backlog-never-drains.md): After one missed ping, the replicas kept counting each other as unreachable
- [ping-timeout-below-connection-setup](bugs/fixed/cluster/bug-ping-timeout-below-connection-setup.md): With round trips of 0.4 s, an idle cluster changed its leader without end
- [poll-waits-at-revoked-node](bugs/fixed/cluster/bug-poll-waits-at-revoked-node.md): A site missed a node's revocation, and the whole run
- [proposal-accepts-missing-interpreter](bugs/fixed/cluster/bug-proposal-accepts-missing-interpreter.md): `tasks propose` accepted a reference command that could not start
- [raft-file-growth-panics](bugs/fixed/cluster/bug-raft-file-growth-panics.md): A Raft file that grew again after a compaction stopped its writer
- [raft-log-exposes-archive-key](bugs/fixed/cluster/bug-raft-log-exposes-archive-key.md): A replica's Raft log gave the archive's key to every local user
- [ramp-moves-twice-after-declined-row](bugs/fixed/cluster/bug-ramp-moves-twice-after-declined-row.md): An absolute ramp moved twice after a declined row
- [recover-accepts-cluster-with-hung-minority](bugs/fixed/cluster/bug-recover-accepts-cluster-with-hung-minority.md): `recover` accepted a working cluster with a hung minority
- [recover-gives-key-to-revoked-node](bugs/fixed/cluster/bug-recover-gives-key-to-revoked-node.md): A recovery gave the new authority's key to a revoked node
- [recover-ignores-proxy-and-seals-working-archive](bugs/fixed/cluster/bug-recover-ignores-proxy-and-seals-working-archive.md): `recover` ignored the proxy, and stopped a healthy cluster
- [recover-seals-working-cluster-after-abandon](bugs/fixed/cluster/bug-recover-seals-working-cluster-after-abandon.md): After `--abandon` or during a rotation, `recover` accepted a working cluster
- [recover-to-new-addresses-seals-working-archive](bugs/fixed/cluster/bug-recover-to-new-addresses-seals-working-archive.md): `recover` to new addresses stopped a working cluster
- [recovered-cluster-depends-on-archive](bugs/fixed/cluster/bug-recovered-cluster-depends-on-archive.md): A recovered cluster depended on the archive for its files
- [recovered-node-directory-is-old-disk](bugs/fixed/cluster/bug-recovered-node-directory-is-old-disk.md): A node directory that `recover` wrote was later an old disk
- [recovery-around-an-experiment](bugs/fixed/cluster/bug-recovery-around-an-experiment.md): A recovery around an experiment lost production's lineage
- [recovery-continues-from-latest-model](bugs/fixed/cluster/bug-recovery-continues-from-latest-model.md): A recovery that loses the best model continues from the latest one
- [recovery-drops-zones](bugs/fixed/cluster/bug-recovery-drops-zones.md): A recovery dropped the zones
- [recovery-from-lagging-disk](bugs/fixed/cluster/bug-recovery-from-lagging-disk.md): A recovery from one disk ignored what only another had
- [recovery-ignores-released-lists](bugs/fixed/cluster/bug-recovery-ignores-released-lists.md): A recovery ignored the signed lists of release 0.3.0
- [recovery-restores-removed-pilot](bugs/fixed/cluster/bug-recovery-restores-removed-pilot.md): A recovery from a backup made a former pilot one again
- [recovery-returns-to-stolen-archive-key](bugs/fixed/cluster/bug-recovery-returns-to-stolen-archive-key.md): A recovery from a backup returned to a stolen archive key
- [recovery-tags-untagged-site-as-pilot](bugs/fixed/cluster/bug-recovery-tags-untagged-site-as-pilot.md): A second recovery made an untagged site a pilot
- [recovery-trusts-replaced-authority](bugs/fixed/cluster/bug-recovery-trusts-replaced-authority.md): A recovery accepted decisions that a replaced authority signed
- [recovery-undoes-acknowledged-site-status](bugs/fixed/cluster/bug-recovery-undoes-acknowledged-site-status.md): The end of a recovery undid an acknowledged revocation or resumption
- [recovery-with-only-the-root](bugs/fixed/cluster/bug-recovery-with-only-the-root.md): `recover` with only `root` did not refuse a working cluster
- [reference-command-changes-key-modes](bugs/fixed/cluster/bug-reference-command-changes-key-modes.md): A reference command could make the authority's key readable
- [reference-command-changes-node-limits](bugs/fixed/cluster/bug-reference-command-changes-node-limits.md): A reference command could change the node's resource limits and priority
- [reference-command-children](bugs/fixed/cluster/bug-reference-command-children.md): A reference command's children outlived the replica
- [reference-command-copies-accumulate](bugs/fixed/cluster/bug-reference-command-copies-accumulate.md): A reference command's read-only files stayed on the node
- [reference-command-deletes-runtime-record](bugs/fixed/cluster/bug-reference-command-deletes-runtime-record.md): A reference command could delete the runtime records
- [refused-savings-exhaust-replica-memory](bugs/fixed/cluster/bug-refused-savings-exhaust-replica-memory.md): One site's refused requests exhausted every replica's memory
- [rejection-text-in-raft-log](bugs/fixed/cluster/bug-rejection-text-in-raft-log.md): A site's text fills the Raft log
- [rejoining-replica-has-two-clocks](bugs/fixed/cluster/bug-rejoining-replica-has-two-clocks.md): A rejoining replica's wrong clock moved the cluster's time
- [released-agent-misses-second-rotation](bugs/fixed/cluster/bug-released-agent-misses-second-rotation.md): An agent of 0.3.0 follows only the first rotation
- [released-score-not-confirmed](bugs/fixed/cluster/bug-released-score-not-confirmed.md): The leader alone scored the released version
- [removal-drops-last-model-copy](bugs/fixed/cluster/bug-removal-drops-last-model-copy.md): `nodes remove` dropped the last intact copy of a model
- [removed-node-dialled-forever](bugs/fixed/cluster/bug-removed-node-dialled-forever.md): In a fleet of 1,000 sites, an agent kept connecting to a removed node
- [removed-task-returns-without-name](bugs/fixed/cluster/bug-removed-task-returns-without-name.md): A removed task returned from a recovery without its name
- [rename-beside-staged-release](bugs/fixed/cluster/bug-rename-beside-staged-release.md): The first task could be renamed while its pilots had a candidate
- [renewal-overwrites-copied-credentials](bugs/fixed/cluster/bug-renewal-overwrites-copied-credentials.md): A renewal overwrote the credentials of a rotation
- [repeated-activation-not-in-changes](bugs/fixed/cluster/bug-repeated-activation-not-in-changes.md): `changes` omitted a second activation that accepted new scores
- [repeated-recover-distrusts-current-archive](bugs/fixed/cluster/bug-repeated-recover-distrusts-current-archive.md): A repeated recovery skipped the numbers of a current archive
- [repeated-task-removal](bugs/fixed/cluster/bug-repeated-task-removal.md): A repeated removal deleted the task that was created since
- [replaced-state-of-other-cluster-accepted](bugs/fixed/cluster/bug-replaced-state-of-other-cluster-accepted.md): A recovery accepted another cluster's replaced state
- [replica-addresses-override-stored](bugs/fixed/cluster/bug-replica-addresses-override-stored.md): `replica_addresses` overwrites the announced addresses
- [replica-scores-beside-idle-worker](bugs/fixed/cluster/bug-replica-scores-beside-idle-worker.md): A replica scored uploads beside an idle worker
- [restart-skips-last-holder-guard](bugs/fixed/cluster/bug-restart-skips-last-holder-guard.md): After a restart, `nodes remove` accepted the last holders of an upload
- [restore-after-rotation-ignores-later-sites](bugs/fixed/cluster/bug-restore-after-rotation-ignores-later-sites.md): After a rotation, a restore did not wait for sites that enrolled after the backup
- [restore-ignores-later-sites](bugs/fixed/cluster/bug-restore-ignores-later-sites.md): A restore reused the versions of sites that its backup lacked
- [restore-ignores-re-enrolled-site](bugs/fixed/cluster/bug-restore-ignores-re-enrolled-site.md): A restore did not wait for a site that had enrolled again (restore-ignores-re-enrolled-site)
- [restore-keeps-revoked-node](bugs/fixed/cluster/bug-restore-keeps-revoked-node.md): A replica that was revoked after the backup stays a voter after the restore
- [restore-keeps-version-released-twice](bugs/fixed/cluster/bug-restore-keeps-version-released-twice.md): After a restore, a held plant kept a rolled-back version that was released twice
- [restore-lifts-suspension](bugs/fixed/cluster/bug-restore-lifts-suspension.md): A restore lifted a suspension that the backup held
- [restore-lifts-veto](bugs/fixed/cluster/bug-restore-lifts-veto.md): A restore lifted a plant's veto
- [restore-loses-upload-records](bugs/fixed/cluster/bug-restore-loses-upload-records.md): A recovery from a backup lost the later receipts and outcomes
- [restore-of-other-clusters-backup](bugs/fixed/cluster/bug-restore-of-other-clusters-backup.md): A restore accepted another cluster's backup
- [restore-repeats-scheduled-night](bugs/fixed/cluster/bug-restore-repeats-scheduled-night.md): A restore repeated a scheduled night (restore-repeats-scheduled-night)
- [restore-reverts-task](bugs/fixed/cluster/bug-restore-reverts-task.md): After a restore, the schedule returned to a replaced task
- [restore-revives-token](bugs/fixed/cluster/bug-restore-revives-token.md): A restore revived a used enrolment token, or a revoked site
- [restore-revives-unused-token](bugs/fixed/cluster/bug-restore-revives-unused-token.md): A restore revived a token that was revoked, replaced or used after the backup
- [restore-with-clock-behind](bugs/fixed/cluster/bug-restore-with-clock-behind.md): A forced restore with a clock that was behind reused numbers
- [restore-without-signing-key](bugs/fixed/cluster/bug-restore-without-signing-key.md): A restored backup of 0.1.0 accepts any version (J25)
- [resume-hint-lifts-other-hold](bugs/fixed/cluster/bug-resume-hint-lifts-other-hold.md): The printed `releases resume` ended another task's hold
- [retried-schedule-gets-another-answer](bugs/fixed/cluster/bug-retried-schedule-gets-another-answer.md): A retried schedule got another answer
- [returned-list-invalidates-new-token](bugs/fixed/cluster/bug-returned-list-invalidates-new-token.md): A returned list invalidated a token from after the restore
- [returned-task-blocks-replica](bugs/fixed/cluster/bug-returned-task-blocks-replica.md): One site's returned task blocked a replica
- [returned-task-forges-per-site](bugs/fixed/cluster/bug-returned-task-forges-per-site.md): One site's false task made a worse version replace the release
- [revived-exclusion](bugs/fixed/cluster/bug-revived-exclusion.md): An old disk revived an exclusion that had ended
- [revocation-blocks-recovery-of-small-task](bugs/fixed/cluster/bug-revocation-blocks-recovery-of-small-task.md): A revocation during a recovery blocked its end beside a small task
- [revocation-blocks-recovery-of-two-site-task](bugs/fixed/cluster/bug-revocation-blocks-recovery-of-two-site-task.md): Revoking a site that had reported blocked the recovery's end
- [revoked-certificate-opens-unlimited-connections](bugs/fixed/cluster/bug-revoked-certificate-opens-unlimited-connections.md): A revoked certificate opens unlimited connections
- [revoked-operator-finishes-request](bugs/fixed/cluster/bug-revoked-operator-finishes-request.md): A revoked operator finished a request
- [revoked-operator-keeps-tokens](bugs/fixed/cluster/bug-revoked-operator-keeps-tokens.md): A revoked operator's unused tokens still enrolled sites
- [revoked-site-blocks-restore](bugs/fixed/cluster/bug-revoked-site-blocks-restore.md): A revoked site blocked a restore
- [revoked-site-counts-against-attestation](bugs/fixed/cluster/bug-revoked-site-counts-against-attestation.md): A site that a restored cluster revoked counts against its attestation
- [revoked-site-floods-node-log](bugs/fixed/cluster/bug-revoked-site-floods-node-log.md): A revoked site wrote 8,000 warnings with each request
- [rollback-after-forced-restore-ends-held-policy](bugs/fixed/cluster/bug-rollback-after-forced-restore-ends-held-policy.md): After a forced restore, a late site misjudged the restored cluster's releases
- [rollback-lost-with-its-model](bugs/fixed/cluster/bug-rollback-lost-with-its-model.md): A held site kept a rolled-back policy after a restore
- [rollback-of-ledger-version-1](bugs/fixed/cluster/bug-rollback-of-ledger-version-1.md): Rollbacks during and after the upgrade from 0.1.0
- [rolled-back-candidate-acts-at-held-pilot](bugs/fixed/cluster/bug-rolled-back-candidate-acts-at-held-pilot.md): A rolled-back candidate kept acting at a held pilot
- [rolled-back-release-widens-task](bugs/fixed/cluster/bug-rolled-back-release-widens-task.md): A release of an earlier version made its wider task active again
- [root-approval](bugs/fixed/cluster/bug-root-approval.md): Root's approval made the policy unreadable (root-approval-blocks-policy)
- [rotated-keys-unreadable](bugs/fixed/cluster/bug-rotated-keys-unreadable.md): Data directories and backups of 9dd7eef did not open
- [rotation-after-abandon-discards-all-state](bugs/fixed/cluster/bug-rotation-after-abandon-discards-all-state.md): After an abandoned recovery, a rotation made every replica give up its state
- [rotation-forgets-revoked-node](bugs/fixed/cluster/bug-rotation-forgets-revoked-node.md): A rotation of a stopped cluster missed another administrator's revocation
- [rotation-from-outdated-directory](bugs/fixed/cluster/bug-rotation-from-outdated-directory.md): A rotation from an outdated copy of the cluster directory locked out the sites
- [rotation-gives-key-to-revoked-node](bugs/fixed/cluster/bug-rotation-gives-key-to-revoked-node.md): A rotation wrote the new authority's key for a revoked node
- [rotation-hides-reverted-disks](bugs/fixed/cluster/bug-rotation-hides-reverted-disks.md): A rotation hid reverted disks
- [rotation-omits-moved-replicas](bugs/fixed/cluster/bug-rotation-omits-moved-replicas.md): `cluster rotate-authority` omitted replicas whose directories were moved
- [rotations-exhaust-handshake](bugs/fixed/cluster/bug-rotations-exhaust-handshake.md): No handshake succeeds after 135 rotations
- [row-in-state-summary](bugs/fixed/cluster/bug-row-in-state-summary.md): An upload held a log row (`upload-holds-exact-log-row`)
- [run-hangs-after-override](bugs/fixed/cluster/bug-run-hangs-after-override.md): A run publishes nothing after `override-quorum`
- [run-overruns-finish-by](bugs/fixed/cluster/bug-run-overruns-finish-by.md): A run published and released after its finish-by time
- [run-without-sites-never-ends](bugs/fixed/cluster/bug-run-without-sites-never-ends.md): A run without an active site never ended
- [runs-wait-fails-during-restore](bugs/fixed/cluster/bug-runs-wait-fails-during-restore.md): `runs wait` failed during a restore
- [runtime-record-deleted-across-namespaces](bugs/fixed/cluster/bug-runtime-record-deleted-across-namespaces.md): A node deleted the runtime records of nodes in other mount namespaces
- [runtime-record-test](bugs/fixed/cluster/bug-runtime-record-test.md): The runtime record's corruption test failed now and then
- [second-forced-restore-reuses-versions](bugs/fixed/cluster/bug-second-forced-restore-reuses-versions.md): A second forced restore, from a newer backup, reused version numbers
- [second-recover-forgets-pending-seal](bugs/fixed/cluster/bug-second-recover-forgets-pending-seal.md): A second recovery forgot the first one's seal
- [second-restore-adopts-abandoned-branch](bugs/fixed/cluster/bug-second-restore-adopts-abandoned-branch.md): A second restore adopted versions that the first had abandoned
- [second-restore-drops-late-sites-decisions](bugs/fixed/cluster/bug-second-restore-drops-late-sites-decisions.md): A second restore drops a late site's withdrawal and revocation
- [second-restore-loses-withdrawal](bugs/fixed/cluster/bug-second-restore-loses-withdrawal.md): A second restore lost a withdrawal that was made during the first
- [second-rollback-after-restore](bugs/fixed/cluster/bug-second-rollback-after-restore.md): After a restore, a second rollback released what the first had undone
- [sensor-gaps-roll-back-candidate](bugs/fixed/cluster/bug-sensor-gaps-roll-back-candidate.md): A sensor's gaps rolled back a good candidate
- [service-intervals](bugs/fixed/cluster/bug-service-intervals.md): Nodes misjudged whether a cluster had worked during a restore
- [seven-rotations](bugs/fixed/cluster/bug-seven-rotations.md): Seven rotations of the authority lock sites out
- [shard-removal-leaves-one-copy](bugs/fixed/cluster/bug-shard-removal-leaves-one-copy.md): Uploads that arrived during a shard's removal lost a copy
- [shard-without-model-delays-rounds](bugs/fixed/cluster/bug-shard-without-model-delays-rounds.md): A node that could not call the replicas kept its sites
- [shared-uplink-collapses-uploads](bugs/fixed/cluster/bug-shared-uplink-collapses-uploads.md): Hosted sites that shared a slow uplink stalled their uploads
- [signing-key-not-rotated](bugs/fixed/cluster/bug-signing-key-not-rotated.md): A removed node or a stolen backup could sign versions for good (J8)
- [silence-mistaken-for-cause](bugs/fixed/cluster/bug-silence-mistaken-for-cause.md): A refusal and a pause were reported as other outages
- [site-adds-records-to-complete-archive](bugs/fixed/cluster/bug-site-adds-records-to-complete-archive.md): After a recovery that lost nothing, a site could add uploads that it never sent
- [site-audit-erases-heartbeat](bugs/fixed/cluster/bug-site-audit-erases-heartbeat.md): A site's `audit` replaced its heartbeat with an empty one
- [site-backup-hides-cluster-backup](bugs/fixed/cluster/bug-site-backup-hides-cluster-backup.md): A site's backup hid the cluster's backup in the same directory
- [site-can-grow-files-without-limit](bugs/fixed/cluster/bug-site-can-grow-files-without-limit.md): A site's holds, a command's output and a viewer's downloads had no bound
- [site-link-removes-simulator-input](bugs/fixed/cluster/bug-site-link-removes-simulator-input.md): A site's link removed a simulator's input from the bundle
- [site-with-lost-release-ignores-later-releases](bugs/fixed/cluster/bug-site-with-lost-release-ignores-later-releases.md): A late site with a lost release ignored the recovered cluster's releases
- [site-with-skipped-copy-never-trains](bugs/fixed/cluster/bug-site-with-skipped-copy-never-trains.md): A site that had seen only the copy of a skip got older versions, and never trained again
- [sites-read-others-evidence](bugs/fixed/cluster/bug-sites-read-others-evidence.md): A site reads the other sites' weights and flags (E23)
- [slow-archive-blocks-cluster-during-large-blob](bugs/fixed/cluster/bug-slow-archive-blocks-cluster-during-large-blob.md): A slow archive blocked every commit for as long as a large file took
- [slow-archive-rotates-leadership](bugs/fixed/cluster/bug-slow-archive-rotates-leadership.md): With one replica down, a slow archive rotated the leadership for ever
- [slow-command-fails-health-check](bugs/fixed/cluster/bug-slow-command-fails-health-check.md): A reference command that took over 600 s failed every follower's health check
- [slow-link-replica-never-catches-up](bugs/fixed/cluster/bug-slow-link-replica-never-catches-up.md): A replica on a slow link never caught up
- [slow-links-block-joining](bugs/fixed/cluster/bug-slow-links-block-joining.md): A wiped replica never rejoined over slow links
- [slow-links-discard-copies](bugs/fixed/cluster/bug-slow-links-discard-copies.md): On slow links between the replicas, a burst of large uploads was never acknowledged
- [slow-poll](bugs/fixed/cluster/bug-slow-poll.md): A slow connection lost recorded rows (slow-poll-loses-rows)
- [slow-simulators-block-other-tasks](bugs/fixed/cluster/bug-slow-simulators-block-other-tasks.md): Slow reference commands of some tasks blocked the merges of all
- [slow-site-changes-sizes](bugs/fixed/cluster/bug-slow-site-changes-sizes.md): A site that misses the first round changes the sizes for the whole night
- [slow-site-lengthens-night](bugs/fixed/cluster/bug-slow-site-lengthens-night.md): One slow site makes the night several times as long (bounded by the finish-by time)
- [slow-site-never-merged](bugs/fixed/cluster/bug-slow-site-never-merged.md): A live slow site was merged in no round, although the operator had raised `--straggler-cap`
- [slow-site-not-merged-once](bugs/fixed/cluster/bug-slow-site-not-merged-once.md): A site on a slow link was often never merged
- [sole-replica-waits-for-removed-replicas](bugs/fixed/cluster/bug-sole-replica-waits-for-removed-replicas.md): The last replica waited for the removed ones
- [stale-archive-ignores-surviving-replica](bugs/fixed/cluster/bug-stale-archive-ignores-surviving-replica.md): A recovery from a stale archive ignored a surviving replica
- [stale-archive-reuses-version-number](bugs/fixed/cluster/bug-stale-archive-reuses-version-number.md): A recovery from a stale archive gave a version number a second hash
- [stale-best-score-after-drift](bugs/fixed/cluster/bug-stale-best-score-after-drift.md): After a drift, a stale score let a worse version replace the release
- [stale-replica-addresses](bugs/fixed/cluster/bug-stale-replica-addresses.md): Stored replica addresses go stale when all replicas are replaced
- [stale-summary-after-failure](bugs/fixed/cluster/bug-stale-summary-after-failure.md): A night that failed early left the previous night's summary
- [stalled-blob-writes-keep-leader](bugs/fixed/cluster/bug-stalled-blob-writes-keep-leader.md): A leader whose blob writes timed out never yielded
- [stalled-json-body](bugs/fixed/cluster/bug-stalled-json-body.md): A JSON body that stalled got a final error
- [stalled-poll-backdates-meter](bugs/fixed/cluster/bug-stalled-poll-backdates-meter.md): A poll that stalled after it had read the clock was recorded as its step's start (stalled-poll-backdates-meter)
- [status-during-restore](bugs/fixed/cluster/bug-status-during-restore.md): During a restore, `status` and the dashboard misreported the release and the wait
- [status-fails-with-read-only-credentials](bugs/fixed/cluster/bug-status-fails-with-read-only-credentials.md): With read-only credentials, `status` failed once a node was added
- [status-false-after-restore](bugs/fixed/cluster/bug-status-false-after-restore.md): After a restore, `status` said that no site was merged
- [status-misreports-undone-releases](bugs/fixed/cluster/bug-status-misreports-undone-releases.md): `status` omitted a plant with a withdrawn policy, and named one with the released policy
- [superseded-history-file-stays](bugs/fixed/cluster/bug-superseded-history-file-stays.md): An uncommitted history file was never deleted
- [suspended-archive-permits-stale-reads](bugs/fixed/cluster/bug-suspended-archive-permits-stale-reads.md): Disks from a suspension of the archive answered stale reads
- [suspended-sites-reuse-version-number](bugs/fixed/cluster/bug-suspended-sites-reuse-version-number.md): A run without the suspended sites lost its version numbers
- [suspension-during-recovery-revives-old-key](bugs/fixed/cluster/bug-suspension-during-recovery-revives-old-key.md): A suspension during a recovery made a revoked key valid again
- [task-bundle-includes-logs-and-tokens](bugs/fixed/cluster/bug-task-bundle-includes-logs-and-tokens.md): A task's bundle held raw logs and enrolment tokens
- [task-comparison-omits-live-replica](bugs/fixed/cluster/bug-task-comparison-omits-live-replica.md): One missed ping left a replica out of the comparison of tasks
- [task-file-replaces-task-silently](bugs/fixed/cluster/bug-task-file-replaces-task-silently.md): `--task FILE` replaced the active task without a record
- [test-expects-every-upload](bugs/fixed/cluster/bug-test-expects-every-upload.md): Two tests of `local` expected a slow site in every round
- [test-port-assigned-twice](bugs/fixed/cluster/bug-test-port-assigned-twice.md): The test harness assigned a port twice
- [test-restarts-node-on-open-port](bugs/fixed/cluster/bug-test-restarts-node-on-open-port.md): A cluster test restarted a node whose port was still open
- [tests-under-overload](bugs/fixed/cluster/bug-tests-under-overload.md): Three tests failed on an overloaded machine
- [two-blocked-ports-stall-run](bugs/fixed/cluster/bug-two-blocked-ports-stall-run.md): A leader with two half-broken links kept the leadership
- [two-of-seven-never-excluded](bugs/fixed/cluster/bug-two-of-seven-never-excluded.md): Two silent replicas of seven were never excluded
- [unchanged-choice-yields-to-earlier-version](bugs/fixed/cluster/bug-unchanged-choice-yields-to-earlier-version.md): An earlier version replaced a chosen task that had already been active
- [uncommitted-record-wins-recovery](bugs/fixed/cluster/bug-uncommitted-record-wins-recovery.md): An uncommitted record displaced a confirmed one in a recovery
- [unconfirmed-clock-dates-requests](bugs/fixed/cluster/bug-unconfirmed-clock-dates-requests.md): A replica without the cluster's time dated the operator's requests
- [unfinished-bodies-exhaust-node-memory](bugs/fixed/cluster/bug-unfinished-bodies-exhaust-node-memory.md): One site's unfinished request bodies exhausted a node's memory
- [unlimited-handshakes](bugs/fixed/cluster/bug-unlimited-handshakes.md): Unfinished handshakes could take all descriptors
- [unreachable-upload-declared-lost](bugs/fixed/cluster/bug-unreachable-upload-declared-lost.md): Unreachable uploads were declared lost
- [unread-replies-block-other-sites](bugs/fixed/cluster/bug-unread-replies-block-other-sites.md): One site's unread replies kept other sites out of every run
- [unreadable-model-not-repaired](bugs/fixed/cluster/bug-unreadable-model-not-repaired.md): A model file with a bad sector was not replaced
- [unreadable-round-stops-sweep](bugs/fixed/cluster/bug-unreadable-round-stops-sweep.md): One unreadable round directory stopped the deletion of all uploads
- [unready-shards-trap-sites](bugs/fixed/cluster/bug-unready-shards-trap-sites.md): A large fleet's sites kept returning to shards that could not serve them
- [unrelated-replica-loses-upload](bugs/fixed/cluster/bug-unrelated-replica-loses-upload.md): A stopped replica made a shard's upload count as lost
- [unscorable-policy-fails-every-run](bugs/fixed/cluster/bug-unscorable-policy-fails-every-run.md): A latest policy without a score failed every run
- [untrained-version-released](bugs/fixed/cluster/bug-untrained-version-released.md): A run released an untrained version after its check changed
- [upgrade-during-outage-reuses-version-number](bugs/fixed/cluster/bug-upgrade-during-outage-reuses-version-number.md): An outage from before the upgrade gave version numbers a second hash
- [upgrade-forgets-manually-released-task](bugs/fixed/cluster/bug-upgrade-forgets-manually-released-task.md): The upgrade missed a task that `releases create` had activated
- [upgrade-forks-decision-chain](bugs/fixed/cluster/bug-upgrade-forks-decision-chain.md): An upgrade with a lagging replica forked the ledger
- [upgrade-key-discards-late-withdrawal](bugs/fixed/cluster/bug-upgrade-key-discards-late-withdrawal.md): A needless signing key discarded a late site's withdrawal
- [upgrade-leaves-sites-without-signed-list](bugs/fixed/cluster/bug-upgrade-leaves-sites-without-signed-list.md): After an upgrade from 0.2.0, a running agent did not fetch the signed list
- [upgrade-reverts-narrowed-action-limit](bugs/fixed/cluster/bug-upgrade-reverts-narrowed-action-limit.md): The upgrade reverted a narrowed action limit
- [upload-burst-memory](bugs/fixed/cluster/bug-upload-burst-memory.md): A burst of uploads took 1.5 GB beside a dead replica (K36)
- [upload-copies-stay-in-one-zone](bugs/fixed/cluster/bug-upload-copies-stay-in-one-zone.md): Both copies of an upload stayed in one zone
- [upload-on-unreachable-replica-is-lost](bugs/fixed/cluster/bug-upload-on-unreachable-replica-is-lost.md): An upload was rejected as lost although an unreachable replica had it
- [verify-accepts-damaged-backup-header](bugs/fixed/cluster/bug-verify-accepts-damaged-backup-header.md): `--verify` passed for a backup that `recover` refused
- [waiver-with-old-disk](bugs/fixed/cluster/bug-waiver-with-old-disk.md): `resume-without` accepted an old disk
- [weakened-tests](bugs/fixed/cluster/bug-weakened-tests.md): Tests that were weakened after a failure
- [wider-range-refused-forever](bugs/fixed/cluster/bug-wider-range-refused-forever.md): After a wider action range, the gate refused every round
- [withdrawal-ignored-during-restore](bugs/fixed/cluster/bug-withdrawal-ignored-during-restore.md): A connected site ignored a withdrawal while a restore waited
- [withdrawal-refused-during-restore](bugs/fixed/cluster/bug-withdrawal-refused-during-restore.md): `releases withdraw` was refused during a restore
- [worker-copy-stalls-run](bugs/fixed/cluster/bug-worker-copy-stalls-run.md): An outage of one replica and one worker stalled the run
- [worker-evicted-without-copies](bugs/fixed/cluster/bug-worker-evicted-without-copies.md): An admission evicted a worker without copying its uploads
- [worker-hides-too-few-disks](bugs/fixed/cluster/bug-worker-hides-too-few-disks.md): A worker hid `too_few_disks`
- [worker-name-refused-after-recovery](bugs/fixed/cluster/bug-worker-name-refused-after-recovery.md): `create-node` refused a worker's name after a recovery
- [world-readable-files](bugs/fixed/cluster/bug-world-readable-files.md): Log-derived files were readable by every local user (`log-derived-files-world-readable`, `plant-page-world-readable`)
- [write-protected-backup-replaced](bugs/fixed/cluster/bug-write-protected-backup-replaced.md): `backup` replaced a fuller backup whose ledger was write-protected
- [wrong-answers-around-restores](bugs/fixed/cluster/bug-wrong-answers-around-restores.md): Wrong answers during and after a restore
- [wrong-clock-at-start](bugs/fixed/cluster/bug-wrong-clock-at-start.md): A node that starts with a far-off clock stays out

## Fixed bugs: site

- [agent-ignores-new-enrolment](bugs/fixed/site/bug-agent-ignores-new-enrolment.md): A running agent ignores a new enrolment
- [audit-accepts-foreign-upload](bugs/fixed/site/bug-audit-accepts-foreign-upload.md): A site's audit accepted an upload from a copy of its key
- [backup-drops-fetched-rows](bugs/fixed/site/bug-backup-drops-fetched-rows.md): `backup` replaced the last copy of fetched rows
- [backup-omits-parent-path](bugs/fixed/site/bug-backup-omits-parent-path.md): `backup` omitted a log without naming it
- [cancelled-night-keeps-old-pages](bugs/fixed/site/bug-cancelled-night-keeps-old-pages.md): A cancelled night kept the previous night's plant pages
- [changed-delimiter-blocks-corrections](bugs/fixed/site/bug-changed-delimiter-blocks-corrections.md): After a change of the delimiter, one correction stopped the site
- [check-log-accepts-emptied-directory](bugs/fixed/site/bug-check-log-accepts-emptied-directory.md): `check-log` accepted a log that the agent refused
- [check-log-refers-to-itself](bugs/fixed/site/bug-check-log-refers-to-itself.md): `check-log` advised running `check-log`
- [clamping-residual-selects-a-row](bugs/fixed/site/bug-clamping-residual-selects-a-row.md): The difference from a clamped column could select a row
- [cleared-error-code-keeps-bad-quality](bugs/fixed/site/bug-cleared-error-code-keeps-bad-quality.md): A cleared error code kept a row's bad quality
- [clipping-bound-copies-a-row](bugs/fixed/site/bug-clipping-bound-copies-a-row.md): The clipping bound was one row's value
- [clipping-to-the-median-gives-rows](bugs/fixed/site/bug-clipping-to-the-median-gives-rows.md): A column that was clipped to its median gave a chosen row
- [column-name-resembles-time](bugs/fixed/site/bug-column-name-resembles-time.md): A column's name counted as a time
- [column-type-change-rescales-stored-text](bugs/fixed/site/bug-column-type-change-rescales-stored-text.md): A column's new type changed the meaning of its stored text
- [command-error-page-hides-outage](bugs/fixed/site/bug-command-error-page-hides-outage.md): A short error page counted as a successful fetch
- [command-error-page-replaces-rows](bugs/fixed/site/bug-command-error-page-replaces-rows.md): An error page replaced stored rows
- [commented-parameters-disable-the-filter](bugs/fixed/site/bug-commented-parameters-disable-the-filter.md): Parameters in a comment disabled the period filter
- [compressed-inbox-stops-site](bugs/fixed/site/bug-compressed-inbox-stops-site.md): Compressing an inbox's file into the log stopped the site
- [constraint-effects-extract-rows](bugs/fixed/site/bug-constraint-effects-extract-rows.md): The ratio of two constraints' effects gave a row's value
- [containers-share-one-lease](bugs/fixed/site/bug-containers-share-one-lease.md): Two sites with one path shared a lease
- [control-keeps-replaced-reward-column](bugs/fixed/site/bug-control-keeps-replaced-reward-column.md): `control --task` ignored a changed reward column
- [converted-row-conflicts-with-itself](bugs/fixed/site/bug-converted-row-conflicts-with-itself.md): After a unit conversion, a row with a null conflicted with its own copy
- [copied-output-acts-on-original](bugs/fixed/site/bug-copied-output-acts-on-original.md): A command in a copy of `local`'s output acted on the original
- [copy-in-place-restores-withdrawn-policy](bugs/fixed/site/bug-copy-in-place-restores-withdrawn-policy.md): A withdrawn policy returns with earlier files
- [corrected-log-problem-reported](bugs/fixed/site/bug-corrected-log-problem-reported.md): A site reported the problem of a log that was already corrected
- [corrected-unit-skips-older-files](bugs/fixed/site/bug-corrected-unit-skips-older-files.md): A confirmed unit applied only to the newest periods
- [correction-after-new-delimiter-conflicts](bugs/fixed/site/bug-correction-after-new-delimiter-conflicts.md): A row in an earlier file conflicted with its later correction
- [coverage-extracts-timed-rows](bugs/fixed/site/bug-coverage-extracts-timed-rows.md): An upload's coverage gave setpoints at chosen times
- [crash-drops-new-diagnosis](bugs/fixed/site/bug-crash-drops-new-diagnosis.md): A crash during an installation ended a new veto
- [cut-response-overwrites-value](bugs/fixed/site/bug-cut-response-overwrites-value.md): A response that ended within a number changed a stored value
- [daily-derivation-after-outage](bugs/fixed/site/bug-daily-derivation-after-outage.md): An outage during a run stopped the daily derivation
- [decline-reason-contradicts-table](bugs/fixed/site/bug-decline-reason-contradicts-table.md): The reason for declining contradicted the table of violations
- [directory-overwritten-in-place](bugs/fixed/site/bug-directory-overwritten-in-place.md): A copy written over a running agent's directory undoes a withdrawal
- [dropped-rows-stop-backups](bugs/fixed/site/bug-dropped-rows-stop-backups.md): Deleting a fetched file as advised stopped the backups
- [earlier-cluster-hides-flag](bugs/fixed/site/bug-earlier-cluster-hides-flag.md): A site that moved to a new cluster ignored that cluster's flag
- [earlier-update-time-becomes-the-key](bugs/fixed/site/bug-earlier-update-time-becomes-the-key.md): An update time in UTC became the merge key
- [edited-source-stops-the-trial-measurement](bugs/fixed/site/bug-edited-source-stops-the-trial-measurement.md): After a failed edit of `[source]`, the trial was measured without the earlier rows
- [eight-copies-exceed-upload-noise](bugs/fixed/site/bug-eight-copies-exceed-upload-noise.md): Eight copies of a row exceeded an upload's noise
- [empty-mount-point-fails-audit](bugs/fixed/site/bug-empty-mount-point-fails-audit.md): A night with an unmounted disk failed every later audit
- [end-time-loses-midnight-row](bugs/fixed/site/bug-end-time-loses-midnight-row.md): An inclusive end time lost the row at midnight
- [ended-consent-keeps-monthly-totals](bugs/fixed/site/bug-ended-consent-keeps-monthly-totals.md): The cluster kept a plant's monthly totals after its consent ended
- [equipment-change-keeps-old-policy](bugs/fixed/site/bug-equipment-change-keeps-old-policy.md): The old equipment's policy stayed after `equipment_changed`
- [errors-quote-passwords](bugs/fixed/site/bug-errors-quote-passwords.md): Errors quoted a source's token and a proxy's password
- [expired-quality-flag-drops-stored-rows](bugs/fixed/site/bug-expired-quality-flag-drops-stored-rows.md): An empty cell replaced a stored quality flag of text
- [expired-values-replace-fetched-rows](bugs/fixed/site/bug-expired-values-replace-fetched-rows.md): Empty cells replaced stored values
- [failed-slot-write-keeps-temporary-file](bugs/fixed/site/bug-failed-slot-write-keeps-temporary-file.md): A failed download kept a full disk's last bytes
- [failed-source-edit-replaces-policy](bugs/fixed/site/bug-failed-source-edit-replaces-policy.md): After an edit of `[source]`, a failed fetch replaced the policy by one from a few rows
- [failed-write-stalls-round](bugs/fixed/site/bug-failed-write-stalls-round.md): One failed write at a site stalls a round until its timeout
- [fast-clock-loses-fetched-rows](bugs/fixed/site/bug-fast-clock-loses-fetched-rows.md): One fetch with a fast clock lost the rest of the month
- [first-fetch-ignores-wait-seconds](bugs/fixed/site/bug-first-fetch-ignores-wait-seconds.md): A run waited for a whole first fetch beside a usable log
- [first-run-uploads-cost-column](bugs/fixed/site/bug-first-run-uploads-cost-column.md): A site's first run uploaded a cost column
- [first-stated-unit-relabels-stored-rows](bugs/fixed/site/bug-first-stated-unit-relabels-stored-rows.md): A source's first unit silently replaced the declared one
- [flagged-site-keeps-acting](bugs/fixed/site/bug-flagged-site-keeps-acting.md): A site flagged for a step change kept acting with `meter_verified`
- [footer-ends-held-values](bugs/fixed/site/bug-footer-ends-held-values.md): Footers, totals and another tag's text ended held values
- [full-disk-blocks-withdrawal-after-recovery](bugs/fixed/site/bug-full-disk-blocks-withdrawal-after-recovery.md): After a recovery, no withdrawal reached a site with a full disk
- [full-disk-loses-replica-addresses](bugs/fixed/site/bug-full-disk-loses-replica-addresses.md): Addresses that arrived on a full disk were never stored
- [future-rows-hide-old-log](bugs/fixed/site/bug-future-rows-hide-old-log.md): Two rows with a future date hid an old log
- [future-rows-hide-violation-alarm](bugs/fixed/site/bug-future-rows-hide-violation-alarm.md): Rows that were dated in the future turned off two alarms
- [header-without-unit-erases-stored-unit](bugs/fixed/site/bug-header-without-unit-erases-stored-unit.md): A header that stopped stating a unit erased that of the stored rows
- [held-policy-ignores-retracted-meter-verified](bugs/fixed/site/bug-held-policy-ignores-retracted-meter-verified.md): A held policy acted after `meter_verified` was retracted
- [hold-on-full-disk-lifts-veto](bugs/fixed/site/bug-hold-on-full-disk-lifts-veto.md): `policy hold` on a full disk, then `resume`, lifts a veto
- [honest-plant-counts-as-opposed](bugs/fixed/site/bug-honest-plant-counts-as-opposed.md): An honest plant beyond its optimum counts as opposed
- [identifiable-peers](bugs/fixed/site/bug-identifiable-peers.md): Sites could match a version's peers to plants (K32)
- [idle-threads-hide-hung-import](bugs/fixed/site/bug-idle-threads-hide-hung-import.md): The agent's idle threads could hide a hung import
- [inch-marks-lose-stored-rows](bugs/fixed/site/bug-inch-marks-lose-stored-rows.md): Two inch marks joined the rows between them
- [interrupted-fetch-skips-partial-day](bugs/fixed/site/bug-interrupted-fetch-skips-partial-day.md): An interrupted fetch left the last stored day incomplete
- [kept-file-conflicts-with-correction](bugs/fixed/site/bug-kept-file-conflicts-with-correction.md): A file that could not be merged kept superseded rows
- [kept-value-gets-new-quality](bugs/fixed/site/bug-kept-value-gets-new-quality.md): A stored value that the response lacked got the response's quality
- [kept-value-gets-new-unit](bugs/fixed/site/bug-kept-value-gets-new-unit.md): A stored value that the response lacked got the response's unit
- [late-mount-overwrites-pending-row](bugs/fixed/site/bug-late-mount-overwrites-pending-row.md): A late data disk lost the pending row and its violation
- [late-site-adopts-reversed-meter](bugs/fixed/site/bug-late-site-adopts-reversed-meter.md): A plant with a reversed meter adopts a release before its first merge
- [later-cost-column-is-uploaded](bugs/fixed/site/bug-later-cost-column-is-uploaded.md): A cost column that a later task introduced was uploaded
- [lease-of-earlier-owner-returns](bugs/fixed/site/bug-lease-of-earlier-owner-returns.md): The lease of an earlier owner applied again
- [linked-local-config-shows-no-policy](bugs/fixed/site/bug-linked-local-config-shows-no-policy.md): A link to a config of `local` reported no policy
- [live-advice-keeps-moved-directory](bugs/fixed/site/bug-live-advice-keeps-moved-directory.md): No withdrawal reached a live process after a move of `data_directory`
- [local-copy-overwrites-original-through-archive](bugs/fixed/site/bug-local-copy-overwrites-original-through-archive.md): A night in a copy of `local`'s output replaced the original's history
- [local-fails-after-restore](bugs/fixed/site/bug-local-fails-after-restore.md): After a restore of `local`'s cluster, every night failed
- [local-first-staged-release-fails](bugs/fixed/site/bug-local-first-staged-release-fails.md): A night that staged the first release exited with 1
- [local-interrupt-keeps-rolled-back-site-policy](bugs/fixed/site/bug-local-interrupt-keeps-rolled-back-site-policy.md): An interrupt after a rollback left the rolled-back site policies
- [local-keeps-rolled-back-policy](bugs/fixed/site/bug-local-keeps-rolled-back-policy.md): `local` left a rolled-back policy in its output
- [local-recovery-drops-new-sites](bugs/fixed/site/bug-local-recovery-drops-new-sites.md): `local` dropped new sites in the night after a recovery
- [local-refuses-earlier-task](bugs/fixed/site/bug-local-refuses-earlier-task.md): After a rollback across a task change, `local`'s sites had no policy
- [local-renamed-task-fails-every-night](bugs/fixed/site/bug-local-renamed-task-fails-every-night.md): After a change of the task's name, `local` failed with a message about a hash
- [local-waits-for-staged-release](bugs/fixed/site/bug-local-waits-for-staged-release.md): `local` waited for sites that get no candidate
- [log-permission-not-retried](bugs/fixed/site/bug-log-permission-not-retried.md): A log is not read again after its permissions are corrected
- [lost-latest-policy-removes-installed-one](bugs/fixed/site/bug-lost-latest-policy-removes-installed-one.md): A lost or outdated record could remove the installed policy
- [lost-site-directory](bugs/fixed/site/bug-lost-site-directory.md): A lost site directory dropped the hold, the consent and the trial
- [lost-state-file-ends-hold](bugs/fixed/site/bug-lost-state-file-ends-hold.md): A lost `state.json` ended a hold
- [lost-state-file-grants-clearance](bugs/fixed/site/bug-lost-state-file-grants-clearance.md): A lost `state.json` cleared a reversed meter
- [mean-of-a-product-copies-a-row](bugs/fixed/site/bug-mean-of-a-product-copies-a-row.md): The mean of a product copied one row past the clipping
- [merged-site-adopts-reversed-meter](bugs/fixed/site/bug-merged-site-adopts-reversed-meter.md): A site that a merge has used can adopt a policy on a reversed meter
- [mixed-time-spellings-duplicate-rows](bugs/fixed/site/bug-mixed-time-spellings-duplicate-rows.md): Tags that spelled one instant differently got duplicate rows
- [moved-local-output-hangs](bugs/fixed/site/bug-moved-local-output-hangs.md): A moved output directory that needed its archive hung
- [new-delimiter-and-column-block-corrections](bugs/fixed/site/bug-new-delimiter-and-column-block-corrections.md): A new delimiter with a dropped column blocked every correction
- [new-delimiter-erases-stored-readings](bugs/fixed/site/bug-new-delimiter-erases-stored-readings.md): Under a new delimiter, a missing value erased stored readings
- [new-delimiter-refuses-backups](bugs/fixed/site/bug-new-delimiter-refuses-backups.md): After a new delimiter, every backup reported lost rows
- [new-delimiter-relabels-stored-readings](bugs/fixed/site/bug-new-delimiter-relabels-stored-readings.md): Under a new delimiter, another unit relabelled stored readings
- [new-row-prevents-resume](bugs/fixed/site/bug-new-row-prevents-resume.md): A new log row keeps a restarted agent from resuming its training
- [night-ends-before-clearance-applies](bugs/fixed/site/bug-night-ends-before-clearance-applies.md): A night without a release ended before its clearances applied
- [null-erases-stored-booleans](bugs/fixed/site/bug-null-erases-stored-booleans.md): A null erased stored booleans, and `#N/A` any reading
- [number-column-turned-text-is-rescaled](bugs/fixed/site/bug-number-column-turned-text-is-rescaled.md): A numeric column that became text multiplied its expired rows by 1,000
- [offline-resume-is-lost](bugs/fixed/site/bug-offline-resume-is-lost.md): An offline `resume` was undone by the withdrawal before it
- [offset-conversion-needs-approval](bugs/fixed/site/bug-offset-conversion-needs-approval.md): The mean of a unit conversion with an offset needed approval
- [offsets-outlive-their-policy](bugs/fixed/site/bug-offsets-outlive-their-policy.md): A trial kept the offsets of a vetoed or rolled-back policy
- [old-agent-replaces-its-policy](bugs/fixed/site/bug-old-agent-replaces-its-policy.md): An agent of 0.2.0 replaced its policy after the cluster's upgrade (old-agent-replaces-its-policy)
- [old-held-agent-misses-second-rollback](bugs/fixed/site/bug-old-held-agent-misses-second-rollback.md): A held agent of 0.2.0 keeps its policy after two quick rollbacks (agent no longer supported)
- [one-duplicate-makes-flag-a-key](bugs/fixed/site/bug-one-duplicate-makes-flag-a-key.md): One repeated reading made a flag part of the merge key
- [opc-ua-backfill-lost](bugs/fixed/site/bug-opc-ua-backfill-lost.md): Backfilled OPC UA values were skipped
- [opc-ua-certificate-race](bugs/fixed/site/bug-opc-ua-certificate-race.md): Two first starts could pair one OPC UA key with another's certificate
- [opc-ua-error-quotes-url](bugs/fixed/site/bug-opc-ua-error-quotes-url.md): An OPC UA source's error quoted its URL
- [opc-ua-history-trains-on-substituted-values](bugs/fixed/site/bug-opc-ua-history-trains-on-substituted-values.md): OPC UA history trained on substituted values
- [opc-ua-ignores-long-timeout](bugs/fixed/site/bug-opc-ua-ignores-long-timeout.md): OPC UA ignored a long `source.timeout_seconds`
- [opc-ua-lookback-fails-the-fetch](bugs/fixed/site/bug-opc-ua-lookback-fails-the-fetch.md): A refused read before `source.start` failed every fetch
- [opc-ua-omits-value-at-start](bugs/fixed/site/bug-opc-ua-omits-value-at-start.md): OPC UA history omitted the value in force at `source.start`
- [opc-ua-source-time-ahead-hides-stale-value](bugs/fixed/site/bug-opc-ua-source-time-ahead-hides-stale-value.md): An OPC UA timestamp in the future kept a stale value current
- [opc-ua-unit-ignored](bugs/fixed/site/bug-opc-ua-unit-ignored.md): A node's `EngineeringUnits` were ignored
- [opc-ua-unit-relabels-history](bugs/fixed/site/bug-opc-ua-unit-relabels-history.md): A node's new unit was applied to its stored history
- [opc-ua-value-without-source-time](bugs/fixed/site/bug-opc-ua-value-without-source-time.md): One value without a source timestamp stopped the fetch
- [opposed-plant-not-listed](bugs/fixed/site/bug-opposed-plant-not-listed.md): A plant that was told to check its meters was not listed under Problems
- [ordinary-task-needs-approval](bugs/fixed/site/bug-ordinary-task-needs-approval.md): A seasonal price at two steps needed approval
- [other-unit-forms-relabel-stored-rows](bugs/fixed/site/bug-other-unit-forms-relabel-stored-rows.md): The merge recognized fewer forms of a unit than import
- [outbox-sent-after-consent-ended](bugs/fixed/site/bug-outbox-sent-after-consent-ended.md): A waiting upload leaves the site after its consent has ended
- [outdated-site-directory-runs-policy](bugs/fixed/site/bug-outdated-site-directory-runs-policy.md): A lost or restored site directory ran a withdrawn or vetoed policy
- [pages-omit-holds-and-stalls](bugs/fixed/site/bug-pages-omit-holds-and-stalls.md): The pages omitted a plant's hold, and called a stalled round running
- [partial-config-lifts-limits](bugs/fixed/site/bug-partial-config-lifts-limits.md): A partly written site.toml lifted the limits
- [plant-page-denies-price](bugs/fixed/site/bug-plant-page-denies-price.md): The plant's page denied that an upload holds money
- [policy-beside-another-record](bugs/fixed/site/bug-policy-beside-another-record.md): A kill left one release's policy beside another's record
- [policy-derived-from-partial-fetch](bugs/fixed/site/bug-policy-derived-from-partial-fetch.md): A veto from a partial fetch replaced the adopted policy
- [policy-show-hides-veto](bugs/fixed/site/bug-policy-show-hides-veto.md): `policy show` hides a newer veto under a hold
- [pooler-prepared-statement](bugs/fixed/site/bug-pooler-prepared-statement.md): Only the first fetch through PgBouncer succeeded
- [pooler-read-only-leak](bugs/fixed/site/bug-pooler-read-only-leak.md): A fetch through PgBouncer made other clients' connections read-only
- [postgres-refuses-servers-that-psql-accepts](bugs/fixed/site/bug-postgres-refuses-servers-that-psql-accepts.md): A fetch refused PostgreSQL servers that `psql` accepts
- [power-loss-drops-receipts-of-refused-rounds](bugs/fixed/site/bug-power-loss-drops-receipts-of-refused-rounds.md): A power loss could drop the receipts of refused rounds from the history
- [prepared-setpoint-stops-control](bugs/fixed/site/bug-prepared-setpoint-stops-control.md): `control` refused to start with the next task's output
- [prepared-task-suspends-control](bugs/fixed/site/bug-prepared-task-suspends-control.md): Preparing a task suspended a running `control`
- [present-unit-relabels-stored-rows](bugs/fixed/site/bug-present-unit-relabels-stored-rows.md): A source that prints each tag's present unit relabelled the stored readings
- [product-in-wide-range-needs-approval](bugs/fixed/site/bug-product-in-wide-range-needs-approval.md): The mean of a product with a wide range needed approval
- [quality-column-silently-ignored](bugs/fixed/site/bug-quality-column-silently-ignored.md): A typed source's bad readings were imported if its quality column had another name
- [quality-flag-is-kept-as-a-reading](bugs/fixed/site/bug-quality-flag-is-kept-as-a-reading.md): A quality flag was restored like a reading
- [query-bounds-before-midnight](bugs/fixed/site/bug-query-bounds-before-midnight.md): A query that builds a grid from `$1` found no rows
- [rare-mode-of-a-product-is-erased](bugs/fixed/site/bug-rare-mode-of-a-product-is-erased.md): An ordinary product lost a mode of several hours
- [read-error-deletes-held-policy](bugs/fixed/site/bug-read-error-deletes-held-policy.md): A read error on `state.json` deleted a held policy
- [read-only-credentials-hold-at-every-start](bugs/fixed/site/bug-read-only-credentials-hold-at-every-start.md): With read-only credentials, one lost data directory removed the policy at every start
- [read-only-credentials-lose-listed-columns](bugs/fixed/site/bug-read-only-credentials-lose-listed-columns.md): Beside read-only credentials, a lost data directory shared an omitted column
- [read-only-disk-keeps-withdrawn-policy](bugs/fixed/site/bug-read-only-disk-keeps-withdrawn-policy.md): On a read-only disk, a withdrawn policy still shows as adopted
- [reading-becomes-merge-key](bugs/fixed/site/bug-reading-becomes-merge-key.md): A reading became part of the merge key
- [recorded-site-never-gets-new-column](bugs/fixed/site/bug-recorded-site-never-gets-new-column.md): A plant without a historian could never join a task with a new column
- [recovery-and-site-copy-lose-hold](bugs/fixed/site/bug-recovery-and-site-copy-lose-hold.md): A recovery together with an earlier copy of a site lost the plant's withdrawal
- [refused-future-period-fails-every-fetch](bugs/fixed/site/bug-refused-future-period-fails-every-fetch.md): A command that refused a future period failed every fetch
- [refused-restore-leaves-site-config](bugs/fixed/site/bug-refused-restore-leaves-site-config.md): A refused restore wrote a site's config as coordinator.toml
- [release-after-restore-removes-policy](bugs/fixed/site/bug-release-after-restore-removes-policy.md): Releasing a recovered version removed every plant's policy
- [remounted-disk-loses-policy](bugs/fixed/site/bug-remounted-disk-loses-policy.md): A data disk that is away for seconds costs the plant its policy
- [removed-site-keeps-page](bugs/fixed/site/bug-removed-site-keeps-page.md): A site without a log kept the page about its removed policy
- [renamed-column-drops-new-rows](bugs/fixed/site/bug-renamed-column-drops-new-rows.md): A respelled column lost the period's new rows
- [repaired-plant-keeps-veto-under-changed-task](bugs/fixed/site/bug-repaired-plant-keeps-veto-under-changed-task.md): A repaired plant kept its veto while the runs trained another task
- [replaced-key-survives-rotation](bugs/fixed/site/bug-replaced-key-survives-rotation.md): After a rotation, a replaced PC kept its policy although no withdrawal could reach it
- [replaced-metadata-column-blocks-corrections](bugs/fixed/site/bug-replaced-metadata-column-blocks-corrections.md): After a long table replaced an unused column, a correction stopped the site
- [report-reaches-next-restore](bugs/fixed/site/bug-report-reaches-next-restore.md): A site's report to one restore ended the next one's wait for it
- [report-shows-unsent-health](bugs/fixed/site/bug-report-shows-unsent-health.md): The report of `local` showed figures that the plants had not sent
- [reports-fixed-in-0-3-0](bugs/fixed/site/bug-reports-fixed-in-0-3-0.md): False reports and overloads that 0.3.0 had already fixed
- [request-delay-never-resets](bugs/fixed/site/bug-request-delay-never-resets.md): An automatic Modbus delay stopped control for good
- [restart-accepts-stale-gateway](bugs/fixed/site/bug-restart-accepts-stale-gateway.md): A restart made `control` act on a stale gateway
- [restart-exits-on-invalid-config](bugs/fixed/site/bug-restart-exits-on-invalid-config.md): The agent's own restart exits on a half-edited site.toml
- [restart-records-last-setpoint-as-mean](bugs/fixed/site/bug-restart-records-last-setpoint-as-mean.md): After a restart, the last setpoint was recorded as the step's mean
- [restore-deletes-held-policy](bugs/fixed/site/bug-restore-deletes-held-policy.md): `restore` deleted the held policy that it had restored
- [restore-loses-withdrawal](bugs/fixed/site/bug-restore-loses-withdrawal.md): A restore lost a withdrawal, and a plant installed the withdrawn release
- [restore-opens-private-logs](bugs/fixed/site/bug-restore-opens-private-logs.md): `restore` made a private log directory readable
- [restored-state-deletes-held-policy](bugs/fixed/site/bug-restored-state-deletes-held-policy.md): An earlier state.json removed a held policy
- [resume-after-crash-lifts-veto](bugs/fixed/site/bug-resume-after-crash-lifts-veto.md): After a crash between `released/` and `latest/`, a hold and `resume` lifted a veto
- [resume-during-restore](bugs/fixed/site/bug-resume-during-restore.md): `releases resume` succeeded during a restore, without effect
- [resume-replaced-by-earlier-hold](bugs/fixed/site/bug-resume-replaced-by-earlier-hold.md): `policy resume` could succeed and leave the site held
- [resume-without-effect](bugs/fixed/site/bug-resume-without-effect.md): `policy resume` succeeded without ending the hold
- [retention-drops-stored-rows](bugs/fixed/site/bug-retention-drops-stored-rows.md): Late rows made a fetch delete stored ones
- [retrained-upload-removes-policy](bugs/fixed/site/bug-retrained-upload-removes-policy.md): An agent takes its own earlier upload for another agent's
- [returned-withdrawal-waits-for-silent-site](bugs/fixed/site/bug-returned-withdrawal-waits-for-silent-site.md): A returned withdrawal reached no plant while a restore waited
- [revocations-survive-new-cluster](bugs/fixed/site/bug-revocations-survive-new-cluster.md): A site refused the nodes of a new cluster that the earlier one had revoked
- [revoked-site-ends-every-night](bugs/fixed/site/bug-revoked-site-ends-every-night.md): A revoked site ends every night of `local`
- [rollback-after-changed-task-lifts-veto](bugs/fixed/site/bug-rollback-after-changed-task-lifts-veto.md): A rollback installed a vetoed release without its veto
- [rollback-to-task-lost-in-restore](bugs/fixed/site/bug-rollback-to-task-lost-in-restore.md): A rollback to a task whose run a restore lost left the plants without a policy
- [rounding-polynomial-extracts-rows](bugs/fixed/site/bug-rounding-polynomial-extracts-rows.md): A polynomial that rounds made a site upload exact rows
- [running-agent-loses-directory](bugs/fixed/site/bug-running-agent-loses-directory.md): A running agent drops its hold and history with its directory
- [running-control-misses-withdrawal](bugs/fixed/site/bug-running-control-misses-withdrawal.md): A running `control` kept a withdrawn policy whose file could not be removed
- [running-exposes-row-in-linear-range](bugs/fixed/site/bug-running-exposes-row-in-linear-range.md): `running` made one row the bound of a linear column's coverage
- [savings-files-readable-by-all](bugs/fixed/site/bug-savings-files-readable-by-all.md): Savings reports and `sent-health.json` were readable for every local user
- [server-time-zone-duplicates-rows](bugs/fixed/site/bug-server-time-zone-duplicates-rows.md): Another time zone at the server stored each row twice
- [setpoint-in-force-ramps-past-limits](bugs/fixed/site/bug-setpoint-in-force-ramps-past-limits.md): `control` stayed active while the setpoint in force drifted past its limit
- [shared-tag-test-reads-stale-problem](bugs/fixed/site/bug-shared-tag-test-reads-stale-problem.md): A consent test read an outdated heartbeat
- [short-night-omits-site-warning](bugs/fixed/site/bug-short-night-omits-site-warning.md): A short night of `local` did not name a site that could not train
- [shortened-last-value-is-ignored](bugs/fixed/site/bug-shortened-last-value-is-ignored.md): A correction of the last cell was taken for a cut response
- [site-backup-beside-cluster-backup](bugs/fixed/site/bug-site-backup-beside-cluster-backup.md): A site's backup was accepted in a cluster's backup directory
- [site-backup-loses-files](bugs/fixed/site/bug-site-backup-loses-files.md): A site's backup lost recorded rows, logs and directories
- [site-restore-undoes-withdrawal-beside-read-only-credentials](bugs/fixed/site/bug-site-restore-undoes-withdrawal-beside-read-only-credentials.md): Beside read-only credentials, a site's restore undid `policy withdraw`
- [site-restore-uses-stale-uploaded-effects](bugs/fixed/site/bug-site-restore-uses-stale-uploaded-effects.md): After a site's restore, an earlier upload's effects stood for a later one
- [source-and-control-count-steps-twice](bugs/fixed/site/bug-source-and-control-count-steps-twice.md): With `[source]`, each step under `control` counted twice
- [status-omits-old-agent](bugs/fixed/site/bug-status-omits-old-agent.md): `status` did not name the agents of 0.1.0 after the nodes' upgrade
- [steady-sensor-declines-every-row](bugs/fixed/site/bug-steady-sensor-declines-every-row.md): A plant whose sensor rarely changes got no advice
- [stolen-key-withdraws-site-for-good](bugs/fixed/site/bug-stolen-key-withdraws-site-for-good.md): One poll with a stolen key withdrew a site's policy for good
- [stolen-pending-key-survives-enrolment](bugs/fixed/site/bug-stolen-pending-key-survives-enrolment.md): A stolen copy of a site had the key of its next enrolment
- [superseding-inbox-file-stops-site](bugs/fixed/site/bug-superseding-inbox-file-stops-site.md): Moving an inbox's file over its earlier export stopped the site
- [task-change-redates-earlier-rows](bugs/fixed/site/bug-task-change-redates-earlier-rows.md): A task change gave earlier JSON rows the current time
- [task-change-restores-old-held-value](bugs/fixed/site/bug-task-change-restores-old-held-value.md): A task change restored an old held value
- [task-extracts-single-rows](bugs/fixed/site/bug-task-extracts-single-rows.md): A task's expressions made a site upload exact rows
- [test-reads-half-installed-policy](bugs/fixed/site/bug-test-reads-half-installed-policy.md): Tests continued in the middle of a policy's installation
- [text-column-refuses-numeric-columns](bugs/fixed/site/bug-text-column-refuses-numeric-columns.md): A column of text with decimal commas refused the columns of numbers beside it
- [text-thousands-read-as-decimals](bugs/fixed/site/bug-text-thousands-read-as-decimals.md): A typed source's text with thousands separators was read 1,000 times too small
- [torn-history-on-full-disk](bugs/fixed/site/bug-torn-history-on-full-disk.md): A torn history on a full disk stopped the agent (full-disk-and-torn-history-stop-agent)
- [torn-outbox-in-site-backup](bugs/fixed/site/bug-torn-outbox-in-site-backup.md): A torn outbox hid an outdated data directory
- [two-labels-lose-stored-rows](bugs/fixed/site/bug-two-labels-lose-stored-rows.md): Retention deleted stored rows of a table with a date, a time and a tag
- [unanswered-write-recorded-as-active](bugs/fixed/site/bug-unanswered-write-recorded-as-active.md): An unanswered setpoint write was recorded as the policy's action
- [unclamped-difference-breaks-expressions](bugs/fixed/site/bug-unclamped-difference-breaks-expressions.md): The square root of a difference of 0 dropped its rows
- [unfamiliar-price-is-valid](bugs/fixed/site/bug-unfamiliar-price-is-valid.md): After a tariff rise, a site policy stayed valid and overheated the building
- [unit-conversion-needs-approval](bugs/fixed/site/bug-unit-conversion-needs-approval.md): The mean of a unit conversion needed approval
- [unmount-deletes-held-policy](bugs/fixed/site/bug-unmount-deletes-held-policy.md): A short outage of the disk deleted a held policy
- [unmounted-compact-share-is-accepted](bugs/fixed/site/bug-unmounted-compact-share-is-accepted.md): An emptied subdirectory with compressed history was accepted
- [unmounted-log-share-replaces-policy](bugs/fixed/site/bug-unmounted-log-share-replaces-policy.md): An unmounted share gave a policy from the recorded rows alone
- [unmounted-subdirectory-replaces-policy](bugs/fixed/site/bug-unmounted-subdirectory-replaces-policy.md): An unmounted share below a directory in `logs` replaced the policy
- [unreadable-opc-ua-unit-is-omitted](bugs/fixed/site/bug-unreadable-opc-ua-unit-is-omitted.md): An OPC UA unit with a bad status counted as no unit
- [unwritable-log-ends-the-process](bugs/fixed/site/bug-unwritable-log-ends-the-process.md): A process ended when its output could not be written
- [update-time-becomes-merge-key](bugs/fixed/site/bug-update-time-becomes-merge-key.md): The time of an update became the merge key
- [update-time-pairs-other-rows](bugs/fixed/site/bug-update-time-pairs-other-rows.md): An update time could pair an expired row with a new one
- [upgrade-forgets-pending-withdrawal](bugs/fixed/site/bug-upgrade-forgets-pending-withdrawal.md): An upgrade forgot a withdrawal that only memory held
- [veto-ignored-under-changed-task](bugs/fixed/site/bug-veto-ignored-under-changed-task.md): No veto reached a plant while the runs trained another task
- [veto-on-nearly-full-disk](bugs/fixed/site/bug-veto-on-nearly-full-disk.md): A veto did not apply on a nearly full disk
- [veto-waits-for-derivation](bugs/fixed/site/bug-veto-waits-for-derivation.md): A veto waited for a failing download or a hung log
- [whole-history-command-shrinks](bugs/fixed/site/bug-whole-history-command-shrinks.md): A command without placeholders replaced the history by a shorter one
- [withdrawal-beside-root-mount-point](bugs/fixed/site/bug-withdrawal-beside-root-mount-point.md): A withdrawal beside an unmounted disk was undone by its return
- [withdrawal-misses-dereferenced-copy](bugs/fixed/site/bug-withdrawal-misses-dereferenced-copy.md): `policy withdraw` leaves the policy in a copy of `local`'s output that followed links
- [withdrawal-waits-for-paused-agent](bugs/fixed/site/bug-withdrawal-waits-for-paused-agent.md): `policy withdraw` waited for a paused agent
- [write-error-removes-trial-policy](bugs/fixed/site/bug-write-error-removes-trial-policy.md): A write error removes a trial's policy
- [wrong-meter-in-a-fleet-of-two](bugs/fixed/site/bug-wrong-meter-in-a-fleet-of-two.md): A wrong meter is not found in a fleet of two
- [zeroed-history-block](bugs/fixed/site/bug-zeroed-history-block.md): Zeros in the history erased all later records (zeroed-history-block-erases-receipts)

## Fixed bugs: import

- [absent-sensor-blocks-advice](bugs/fixed/import/bug-absent-sensor-blocks-advice.md): Advice enforced the constraint of a sensor that import calls absent
- [added-series-column-doubles-recorded-steps](bugs/fixed/import/bug-added-series-column-doubles-recorded-steps.md): A new series column doubled the recorded steps
- [analysis-of-other-columns](bugs/fixed/import/bug-analysis-of-other-columns.md): A site judged a release on another task's columns
- [bad-readings-delay-an-update](bugs/fixed/import/bug-bad-readings-delay-an-update.md): Bad readings moved a slow counter's consumption to other steps
- [check-log-aborts-after-import](bugs/fixed/import/bug-check-log-aborts-after-import.md): `check-log` aborted after the import under a limit on the address space
- [clock-setback-drops-recorded-steps](bugs/fixed/import/bug-clock-setback-drops-recorded-steps.md): After a clock correction, `control` acted but recorded nothing
- [coarse-live-constraint-declined](bugs/fixed/import/bug-coarse-live-constraint-declined.md): A working constraint that is much coarser live than in the log is declined as frozen
- [columns-change-keeps-old-task](bugs/fixed/import/bug-columns-change-keeps-old-task.md): Plants keep the old `[columns]` until a new release
- [complete-monthly-export-loses-rows](bugs/fixed/import/bug-complete-monthly-export-loses-rows.md): A complete export of monthly changes loses each month without a change
- [config-without-logs](bugs/fixed/import/bug-config-without-logs.md): A config without `logs` gave an error about `data/recorded`
- [consent-after-upgrade](bugs/fixed/import/bug-consent-after-upgrade.md): The first task after an upgrade could read any column (`upgrade-drops-column-consent`)
- [corrected-counter-keeps-stored-contract](bugs/fixed/import/bug-corrected-counter-keeps-stored-contract.md): A corrected counter kept its stored `max_increase`
- [corrected-log-keeps-stored-contract](bugs/fixed/import/bug-corrected-log-keeps-stored-contract.md): A corrected log lost rows to its stored contract
- [cost-column-under-new-tag](bugs/fixed/import/bug-cost-column-under-new-tag.md): A price left the site after its tag changed (`cost-leaks-after-tag-rename`)
- [export-syntax-applies-to-fetched-rows](bugs/fixed/import/bug-export-syntax-applies-to-fetched-rows.md): The syntax settings of old exports made the fetched rows unreadable
- [extra-rows-disable-phase-search](bugs/fixed/import/bug-extra-rows-disable-phase-search.md): A fine log with extra rows leaves the multiples of the step after a missing row
- [fault-hidden-by-gap](bugs/fixed/import/bug-fault-hidden-by-gap.md): Gaps and daily restarts hid a sensor's fault
- [feed-phase-loses-rewards](bugs/fixed/import/bug-feed-phase-loses-rewards.md): A feed at 90% of the step lost its rewards
- [forbidden-release-stays](bugs/fixed/import/bug-forbidden-release-stays.md): A policy outside the task's new limits kept the release
- [gaps-end-held-values](bugs/fixed/import/bug-gaps-end-held-values.md): Gaps ended the wrong held values
- [header-utc-not-at-end](bugs/fixed/import/bug-header-utc-not-at-end.md): UTC in the time column's name was ignored unless it ended the name
- [held-log-shifts-recorded-steps](bugs/fixed/import/bug-held-log-shifts-recorded-steps.md): With held values, a recorded step got the next step's setpoint
- [held-rows-misaligned](bugs/fixed/import/bug-held-rows-misaligned.md): Held values moved, dropped or outlived rows
- [held-value-survives-damage](bugs/fixed/import/bug-held-value-survives-damage.md): A held setpoint outlived a damaged line or a lost export
- [hourly-meter-misleads-learner](bugs/fixed/import/bug-hourly-meter-misleads-learner.md): A plant whose fuel meter is read hourly gets no policy, and can be flagged as reversed
- [import-fix-regressions](bugs/fixed/import/bug-import-fix-regressions.md): The first fixes of import broke ordinary files
- [incomplete-reward-sum](bugs/fixed/import/bug-incomplete-reward-sum.md): A step's reward covered only a part of the step
- [init-header-offset](bugs/fixed/import/bug-init-header-offset.md): `init` refused a time column whose name has an offset
- [init-row-names-shift-columns](bugs/fixed/import/bug-init-row-names-shift-columns.md): `init` drafted shifted columns for unnamed row numbers
- [init-status-in-some-files](bugs/fixed/import/bug-init-status-in-some-files.md): `init` required a status column that some files lack
- [init-tag-id-column](bugs/fixed/import/bug-init-tag-id-column.md): `init` refused a long table with `tagid`
- [init-tag-resembles-date](bugs/fixed/import/bug-init-tag-resembles-date.md): `init` merged files whose tags end like a year and a month
- [init-two-units](bugs/fixed/import/bug-init-two-units.md): `init` drafted one tag for two columns
- [init-unix-time-column](bugs/fixed/import/bug-init-unix-time-column.md): `init` found no time in `timestamp_ut`
- [init-uses-insertion-time](bugs/fixed/import/bug-init-uses-insertion-time.md): `init` took the time of insertion for that of the measurement
- [irregular-summed-feed-hides-loss](bugs/fixed/import/bug-irregular-summed-feed-hides-loss.md): An irregular feed with summed rewards hid a loss
- [jitter-loses-transitions](bugs/fixed/import/bug-jitter-loses-transitions.md): A fine log with jitter lost transitions
- [late-held-violation-ignored](bugs/fixed/import/bug-late-held-violation-ignored.md): A live feed ignored the violations in late lines
- [legend-changes-in-tag-file](bugs/fixed/import/bug-legend-changes-in-tag-file.md): A file with one tag was imported although its legend named another point
- [legend-details-refuse-log](bugs/fixed/import/bug-legend-details-refuse-log.md): A legend's sample count, period or description became part of its tag
- [legend-line-with-dates-refuses-log](bugs/fixed/import/bug-legend-line-with-dates-refuses-log.md): A date on the tag's line refused the log
- [legend-parentheses-merge-points](bugs/fixed/import/bug-legend-parentheses-merge-points.md): Points that differ only in parentheses were merged
- [legend-tag-hides-file-name-unit](bugs/fixed/import/bug-legend-tag-hides-file-name-unit.md): A tag line hid the unit in the file's name
- [legend-unit-hides-point-name](bugs/fixed/import/bug-legend-unit-hides-point-name.md): Points that differ after a unit were merged
- [legend-unit-ignored](bugs/fixed/import/bug-legend-unit-ignored.md): A unit in some legends was ignored
- [like-copies-plant-facts](bugs/fixed/import/bug-like-copies-plant-facts.md): `init --like` copied one plant's statements to all others
- [like-refuses-header-units](bugs/fixed/import/bug-like-refuses-header-units.md): `init --like` refused exports whose header states units
- [limit-dropped-by-next-task](bugs/fixed/import/bug-limit-dropped-by-next-task.md): A new task disables a plant's limit
- [live-column-hold-off-grid](bugs/fixed/import/bug-live-column-hold-off-grid.md): A held column silenced live rows that were off the grid
- [live-feed-holds-value-across-gap](bugs/fixed/import/bug-live-feed-holds-value-across-gap.md): A live feed held values across an outage
- [live-feed-holds-value-after-damaged-line](bugs/fixed/import/bug-live-feed-holds-value-after-damaged-line.md): A live feed held a value whose update was unreadable
- [local-aborts-on-one-site-config](bugs/fixed/import/bug-local-aborts-on-one-site-config.md): One site's missing constant stopped a local night
- [local-ignores-logs-setting](bugs/fixed/import/bug-local-ignores-logs-setting.md): `local` ignored a site's `logs`
- [local-night-after-new-column](bugs/fixed/import/bug-local-night-after-new-column.md): `local` refused a task with a new column
- [merged-header-reads-minimum](bugs/fixed/import/bug-merged-header-reads-minimum.md): A name that was merged over Min, Avg and Max gave the minimum (merged-header-reads-minimum)
- [misread-number](bugs/fixed/import/bug-misread-number.md): A number was read in the wrong unit or as the wrong number
- [misread-time](bugs/fixed/import/bug-misread-time.md): Dates and offsets were misread
- [missing-file-at-daylight-saving](bugs/fixed/import/bug-missing-file-at-daylight-saving.md): A missing file of held values goes unnoticed in an export that follows local time
- [nested-json-unit-converts-value](bugs/fixed/import/bug-nested-json-unit-converts-value.md): A nested object's unit converted the reading
- [new-column-mapping](bugs/fixed/import/bug-new-column-mapping.md): A mapping for a new task's column breaks the installed policy
- [new-files-end-check-watch](bugs/fixed/import/bug-new-files-end-check-watch.md): A check's output files ended the watch of its inputs
- [new-task-entries-stop-control](bugs/fixed/import/bug-new-task-entries-stop-control.md): Preparing a new task stopped a running `control` until its restart
- [nonlinear-constraint](bugs/fixed/import/bug-nonlinear-constraint.md): A policy file ignored a nonlinear constraint
- [on-change-log-memory](bugs/fixed/import/bug-on-change-log-memory.md): A long log of values stored on change aborted the import
- [on-change-setpoint-delays-every-answer](bugs/fixed/import/bug-on-change-setpoint-delays-every-answer.md): A setpoint that is sent on change delays the answers
- [optional-tag-drops-history](bugs/fixed/import/bug-optional-tag-drops-history.md): Recording an optional tag dropped the history
- [other-quantity-json-unit-converts-value](bugs/fixed/import/bug-other-quantity-json-unit-converts-value.md): Another quantity's unit in a JSON cell converted the value
- [overlapping-feed-hides-loss](bugs/fixed/import/bug-overlapping-feed-hides-loss.md): Overlapping queries of a one-minute feed disabled the loss supervisor
- [parquet-dictionary-ignores-expansion-limit](bugs/fixed/import/bug-parquet-dictionary-ignores-expansion-limit.md): A small Parquet file could expand to gigabytes of text
- [partial-reward-sum-hides-loss](bugs/fixed/import/bug-partial-reward-sum-hides-loss.md): A partial sum of rewards hid a loss
- [point-id-line-hides-legend-change](bugs/fixed/import/bug-point-id-line-hides-legend-change.md): A second label hid a changed point
- [preamble-metadata-read-as-unit-row](bugs/fixed/import/bug-preamble-metadata-read-as-unit-row.md): Metadata above the header became the second column's unit
- [recorded-rows-hide-historian-column](bugs/fixed/import/bug-recorded-rows-hide-historian-column.md): Recorded rows hid a historian's other columns
- [recorded-rows-lose-timestamp-tag](bugs/fixed/import/bug-recorded-rows-lose-timestamp-tag.md): Recorded rows were unreadable after the timestamp's tag had changed (recorded-rows-lose-timestamp-tag)
- [recorded-rows-not-resampled](bugs/fixed/import/bug-recorded-rows-not-resampled.md): A longer step used only the first of its recorded rows
- [recorded-rows-stop-import](bugs/fixed/import/bug-recorded-rows-stop-import.md): Recorded rows made an off-grid log unusable
- [reformatted-expression-releases-worse-policy](bugs/fixed/import/bug-reformatted-expression-releases-worse-policy.md): After an expression was reformatted, a changed task released a worse policy
- [relative-seconds-read-as-days](bugs/fixed/import/bug-relative-seconds-read-as-days.md): Relative seconds were read as spreadsheet days
- [remaining-units-and-meters](bugs/fixed/import/bug-remaining-units-and-meters.md): Some stated units were ignored, and some meters were merged
- [remark-in-a-long-table-is-ignored](bugs/fixed/import/bug-remark-in-a-long-table-is-ignored.md): A unit in a tag's description was ignored
- [renamed-series-column-breaks-derivation](bugs/fixed/import/bug-renamed-series-column-breaks-derivation.md): A renamed series column stops the derivation
- [repeated-meter-failures-count-as-rests](bugs/fixed/import/bug-repeated-meter-failures-count-as-rests.md): Repeated meter failures counted as rests
- [repeated-row-in-autumn-hour-misdated](bugs/fixed/import/bug-repeated-row-in-autumn-hour-misdated.md): Resent rows in the first autumn hour were dated an hour late
- [rescaled-column-keeps-stored-contract](bugs/fixed/import/bug-rescaled-column-keeps-stored-contract.md): A rescaled column that also rests at 0 kept its stored contract
- [reset-loses-the-next-update](bugs/fixed/import/bug-reset-loses-the-next-update.md): A slow counter's reset also lost its next update
- [restart-widens-shared-columns](bugs/fixed/import/bug-restart-widens-shared-columns.md): The agent's own restart on a partly written site.toml widened `shared_columns`
- [resting-constraint-declined](bugs/fixed/import/bug-resting-constraint-declined.md): A working constraint that stays at 0 is declined as frozen
- [rollback-across-tasks-vetoes-every-plant](bugs/fixed/import/bug-rollback-across-tasks-vetoes-every-plant.md): A rollback to a release with another reward made every plant refuse it
- [rollback-keeps-later-reward-column](bugs/fixed/import/bug-rollback-keeps-later-reward-column.md): A rollback keeps the reward column of the undone task
- [safe-side-reading-reported-as-violation](bugs/fixed/import/bug-safe-side-reading-reported-as-violation.md): A reading on a constraint's safe side counted as a violation
- [savings-omits-out-of-range-violations](bugs/fixed/import/bug-savings-omits-out-of-range-violations.md): Reports omitted violations beyond a sensor's range
- [sensor-frozen-at-an-extreme](bugs/fixed/import/bug-sensor-frozen-at-an-extreme.md): A sensor that froze at 0 or at an extreme was accepted
- [shared-column-matches-other-tag](bugs/fixed/import/bug-shared-column-matches-other-tag.md): `shared_columns` also shared another column with a similar name (shared-column-matches-other-tag)
- [shared-setpoint-tag](bugs/fixed/import/bug-shared-setpoint-tag.md): A setpoint that was also a sensor was recorded one step late (shared-setpoint-tag-records-previous-action)
- [shared-tag](bugs/fixed/import/bug-shared-tag.md): A sensor that also gives the reward was recorded one step early (shared-tag-records-next-reading)
- [short-gap-shifts-import-grid](bugs/fixed/import/bug-short-gap-shifts-import-grid.md): One missing row moved all later rows of a fine export off the multiples of the step
- [short-gaps-end-held-setpoints](bugs/fixed/import/bug-short-gaps-end-held-setpoints.md): Gaps of half an hour ended held setpoints
- [signed-sensor-dead-at-zero-kept](bugs/fixed/import/bug-signed-sensor-dead-at-zero-kept.md): A signed sensor that is dead at 0 is kept
- [site-backup-cannot-be-restored](bugs/fixed/import/bug-site-backup-cannot-be-restored.md): `restore` refused a site's archive that `backup` had written
- [slow-counter-clips-the-reward](bugs/fixed/import/bug-slow-counter-clips-the-reward.md): Beside a slow counter, the reward read a clipped product
- [slow-import-delays-its-retry](bugs/fixed/import/bug-slow-import-delays-its-retry.md): One slow import delayed the next beyond a test's timeout
- [slow-sensor-freeze-undetected](bugs/fixed/import/bug-slow-sensor-freeze-undetected.md): A slowly updated sensor that freezes is never detected
- [sparse-optional-input](bugs/fixed/import/bug-sparse-optional-input.md): A sparse optional input was read as 0
- [sparse-tar-ignores-expansion-limit](bugs/fixed/import/bug-sparse-tar-ignores-expansion-limit.md): A sparse member of a tar archive filled the temporary directory
- [spreadsheet-swapped-dates](bugs/fixed/import/bug-spreadsheet-swapped-dates.md): Dates whose day and month a spreadsheet had swapped were imported
- [standby-boiler-stops-advice](bugs/fixed/import/bug-standby-boiler-stops-advice.md): A standby boiler's meter stops all advice
- [standby-extends-frozen-timeout](bugs/fixed/import/bug-standby-extends-frozen-timeout.md): Alternating boilers lengthen the timeout of a frozen meter
- [status-column-in-tag-file](bugs/fixed/import/bug-status-column-in-tag-file.md): `init` ignored the status column of a file with one tag
- [stream-starts-in-second-autumn-hour](bugs/fixed/import/bug-stream-starts-in-second-autumn-hour.md): A stream that started in the second autumn hour was dated an hour early
- [swapped-dates-in-daily-workbooks](bugs/fixed/import/bug-swapped-dates-in-daily-workbooks.md): Swapped dates were accepted in a workbook per day
- [tag-file-name-day-first-date](bugs/fixed/import/bug-tag-file-name-day-first-date.md): Files with one tag were refused if the date in their name ends in the year
- [tag-number-read-as-day](bugs/fixed/import/bug-tag-number-read-as-day.md): A sensor's number was read as a day
- [tags-differ-in-separator-position](bugs/fixed/import/bug-tags-differ-in-separator-position.md): `TT-11-1` was imported as `TT-1-11`
- [thousands-suffix](bugs/fixed/import/bug-thousands-suffix.md): `1.167 K` was read as 1.167
- [timestamp-offset-ignored](bugs/fixed/import/bug-timestamp-offset-ignored.md): `offset` in the timestamp's entry was accepted and ignored (timestamp-offset-ignored)
- [trial-continues-on-zero-reward](bugs/fixed/import/bug-trial-continues-on-zero-reward.md): A trial continued while its cost's tag had failed to 0
- [truncated-line-read-as-header](bugs/fixed/import/bug-truncated-line-read-as-header.md): A line that was cut after its tag made all later lines unreadable
- [two-meters-merge-under-unknown-column](bugs/fixed/import/bug-two-meters-merge-under-unknown-column.md): Two meters were merged if their column had an unknown name
- [two-minute-feed-hides-metered-loss](bugs/fixed/import/bug-two-minute-feed-hides-metered-loss.md): A meter in a feed whose interval does not divide the step was never measured
- [unit-in-json-column](bugs/fixed/import/bug-unit-in-json-column.md): A unit in a JSON column was ignored
- [unit-row-above-header](bugs/fixed/import/bug-unit-row-above-header.md): A row of units above the header counted only if it was adjacent
- [unit-suffix-without-slash](bugs/fixed/import/bug-unit-suffix-without-slash.md): The suffix `_mjh` was ignored
- [unused-column-refuses-log](bugs/fixed/import/bug-unused-column-refuses-log.md): A column that the task does not use refused a log
- [unused-fraction-column-refuses-the-log](bugs/fixed/import/bug-unused-fraction-column-refuses-the-log.md): An actuator's measurement with two values was taken for the names of two meters
- [upload-from-small-log](bugs/fixed/import/bug-upload-from-small-log.md): A site uploaded from 20 transitions (`upload-from-fewer-than-256-transitions`)
- [wide-csv-takes-quadratic-time](bugs/fixed/import/bug-wide-csv-takes-quadratic-time.md): Import time grew with the square of a file's columns
- [wrapped-json-unit-is-ignored](bugs/fixed/import/bug-wrapped-json-unit-is-ignored.md): A JSON cell's only unit was ignored if it was nested
- [wrong-column](bugs/fixed/import/bug-wrong-column.md): A value came from another tag's column, or from a cut row
- [zone-label-read-as-fixed-offset](bugs/fixed/import/bug-zone-label-read-as-fixed-offset.md): A zone's label in the time column's name was read as a fixed offset

## Fixed bugs: supervisor

- [absent-optional-meter-hides-loss](bugs/fixed/supervisor/bug-absent-optional-meter-hides-loss.md): An optional meter without live readings counted as 0
- [added-metric-waits-for-new-rows](bugs/fixed/supervisor/bug-added-metric-waits-for-new-rows.md): The agent ignored a changed metric until its log changed
- [advice-test-timing](bugs/fixed/supervisor/bug-advice-test-timing.md): The advice test depended on timing
- [advised-periods](bugs/fixed/supervisor/bug-advised-periods.md): A restart erased the advised periods (restart-erases-advised-periods)
- [archived-foreign-record-erases-savings](bugs/fixed/supervisor/bug-archived-foreign-record-erases-savings.md): An archived record of another site erased the measured saving
- [bad-quality-on-overrange](bugs/fixed/supervisor/bug-bad-quality-on-overrange.md): A violation cost nothing if its sensor reported `Bad`
- [clock-ahead-suspends-supervisor](bugs/fixed/supervisor/bug-clock-ahead-suspends-supervisor.md): A timestamp in the future suspended the supervisor
- [clock-step-ends-fallback](bugs/fixed/supervisor/bug-clock-step-ends-fallback.md): A step of the clock ended the fallback after a violation
- [cluster-keeps-corrected-month](bugs/fixed/supervisor/bug-cluster-keeps-corrected-month.md): The cluster kept a month that the site had corrected
- [coarser-live-sensor-declined](bugs/fixed/supervisor/bug-coarser-live-sensor-declined.md): A live sensor that is coarser than its log counts as frozen
- [constraint-bound-disables-policy](bugs/fixed/supervisor/bug-constraint-bound-disables-policy.md): A usual reading on a constraint's bound disables the policy
- [control-blocked-by-untrained-optional-action](bugs/fixed/supervisor/bug-control-blocked-by-untrained-optional-action.md): `control` never acted if it read an optional setpoint that the policy lacked (control-blocked-by-untrained-optional-action)
- [control-ignores-unit-in-tag-name](bugs/fixed/supervisor/bug-control-ignores-unit-in-tag-name.md): `control` ignored the unit in a tag's name (control-ignores-unit-in-tag-name)
- [control-ignores-violation-after-outage](bugs/fixed/supervisor/bug-control-ignores-violation-after-outage.md): A violation started no fallback if `control` had missed the first half of its step (control-ignores-violation-after-outage)
- [control-poll-doubles-lagged-constraint](bugs/fixed/supervisor/bug-control-poll-doubles-lagged-constraint.md): `control` reported false violations of a constraint with `lag` (control-poll-doubles-lagged-constraint)
- [corrected-reward-unit-reports-saving-twice](bugs/fixed/supervisor/bug-corrected-reward-unit-reports-saving-twice.md): After a change of `reward_unit`, the report had each month twice
- [cost-spikes-are-clamped](bugs/fixed/supervisor/bug-cost-spikes-are-clamped.md): Repeated cost spikes under advice never spent the loss budget
- [daily-price-starts-long-blocks](bugs/fixed/supervisor/bug-daily-price-starts-long-blocks.md): A daily price started long baseline blocks
- [daily-tariff-pauses-advice](bugs/fixed/supervisor/bug-daily-tariff-pauses-advice.md): An unlogged day and night tariff paused good advice
- [damaged-policy-file-panics](bugs/fixed/supervisor/bug-damaged-policy-file-panics.md): One flipped bit in a policy file made `advise` panic
- [drifting-sensor](bugs/fixed/supervisor/bug-drifting-sensor.md): A drifting sensor gives a false margin
- [dry-run-with-constant-setpoint](bugs/fixed/supervisor/bug-dry-run-with-constant-setpoint.md): A constant setpoint made a dry run look followed
- [edited-limits-ignored](bugs/fixed/supervisor/bug-edited-limits-ignored.md): Running advice ignored edited limits (E37)
- [estimated-gain-too-high](bugs/fixed/supervisor/bug-estimated-gain-too-high.md): A short log's estimated gain can be too high (K25)
- [fallback-causes-the-loss](bugs/fixed/supervisor/bug-fallback-causes-the-loss.md): The fallback caused a loss that advice would not have had
- [feed-start-minute-breaks-barrier](bugs/fixed/supervisor/bug-feed-start-minute-breaks-barrier.md): A one-minute feed learned a wrong barrier unless it started at a multiple of the step
- [file-name-resets-supervisor](bugs/fixed/supervisor/bug-file-name-resets-supervisor.md): A renamed export reset the supervisor
- [filter-ignores-edited-bound](bugs/fixed/supervisor/bug-filter-ignores-edited-bound.md): The filter kept the bound of the last derivation, not that of `[limits]`
- [first-baseline-block-skips-handover](bugs/fixed/supervisor/bug-first-baseline-block-skips-handover.md): The first baseline block of a plant without a trial got no handover
- [former-equipment-hides-violation-rise](bugs/fixed/supervisor/bug-former-equipment-hides-violation-rise.md): The former equipment's rows hid a rise of violations
- [full-disk-records-policy-blocks](bugs/fixed/supervisor/bug-full-disk-records-policy-blocks.md): A trial recorded blocks in which a failed save declined every step
- [future-row-resets-supervisor](bugs/fixed/supervisor/bug-future-row-resets-supervisor.md): A resent row with a future timestamp reset the supervisor's budgets
- [harm-outlasts-settling-time](bugs/fixed/supervisor/bug-harm-outlasts-settling-time.md): Harm that outlasts the settling time passed as a saving
- [held-feed-without-meter](bugs/fixed/supervisor/bug-held-feed-without-meter.md): A held live feed without its meter got no answer
- [held-long-feed-sums-uneven-steps](bugs/fixed/supervisor/bug-held-long-feed-sums-uneven-steps.md): A held long feed summed rewards over uneven steps
- [hourly-feed-stretches-accounts](bugs/fixed/supervisor/bug-hourly-feed-stretches-accounts.md): An hourly feed stretched the accounts twelvefold
- [ignored-advice-spends-violation-budget](bugs/fixed/supervisor/bug-ignored-advice-spends-violation-budget.md): Ignored advice spends the violation budget
- [invalid-reward-marker-disables-supervisor](bugs/fixed/supervisor/bug-invalid-reward-marker-disables-supervisor.md): A marker in the reward disabled the loss account
- [irregular-meter-hides-loss](bugs/fixed/supervisor/bug-irregular-meter-hides-loss.md): A slow, coarse or irregular meter hid a loss
- [lasting-cost-is-forgotten](bugs/fixed/supervisor/bug-lasting-cost-is-forgotten.md): A lasting cost that was found got a figure again
- [late-mount-erases-trial-state](bugs/fixed/supervisor/bug-late-mount-erases-trial-state.md): `control` that started before its disk was mounted overwrote the trial's state
- [late-mount-gap-ends-fallback](bugs/fixed/supervisor/bug-late-mount-gap-ends-fallback.md): A late data disk and a gap in the rows ended a fallback
- [late-poll](bugs/fixed/supervisor/bug-late-poll.md): A late poll was recorded as the start of its step (late-poll-backdates-meter)
- [late-setpoint-opens-row](bugs/fixed/supervisor/bug-late-setpoint-opens-row.md): A late setpoint line became a row without sensors
- [late-summand-hides-loss](bugs/fixed/supervisor/bug-late-summand-hides-loss.md): A summed reward that followed every fifth row's sensors was never read
- [leaving-shadow-forgets-frozen-sensor](bugs/fixed/supervisor/bug-leaving-shadow-forgets-frozen-sensor.md): Real advice forgot a sensor that shadow mode had found frozen
- [live-differs-from-shadow](bugs/fixed/supervisor/bug-live-differs-from-shadow.md): Live advice differed from `control` in shadow mode after a wrong setpoint
- [live-dry-run-vetoes-policy](bugs/fixed/supervisor/bug-live-dry-run-vetoes-policy.md): Piping the log through `advise --live` vetoed the policy
- [live-hourly-repeated-hour](bugs/fixed/supervisor/bug-live-hourly-repeated-hour.md): Hourly live rows confused the repeated autumn hour
- [live-long-ramp-from-previous-step](bugs/fixed/supervisor/bug-live-long-ramp-from-previous-step.md): A long-layout live feed broke the ramp
- [live-on-change-violation-ignored](bugs/fixed/supervisor/bug-live-on-change-violation-ignored.md): A held live feed hid violations between steps
- [live-ramp-origin](bugs/fixed/supervisor/bug-live-ramp-origin.md): A live ramp started from the wrong setpoint
- [live-spreadsheet-days](bugs/fixed/supervisor/bug-live-spreadsheet-days.md): Live spreadsheet days were read as Unix seconds
- [live-state-lost-on-restart](bugs/fixed/supervisor/bug-live-state-lost-on-restart.md): A restart of live advice lost part of its state
- [live-wide-rows-not-held](bugs/fixed/supervisor/bug-live-wide-rows-not-held.md): `hold_seconds` did not hold wide live rows
- [logged-marker-widens-loss-budget](bugs/fixed/supervisor/bug-logged-marker-widens-loss-budget.md): One wrong hour in the log widened the loss budget 140-fold
- [loop-without-advice-gets-other-record](bugs/fixed/supervisor/bug-loop-without-advice-gets-other-record.md): A loop that never got advice was measured with another loop's blocks
- [low-price-widens-loss-budget](bugs/fixed/supervisor/bug-low-price-widens-loss-budget.md): A price far below the log's widened the loss budget
- [many-series-save-per-row](bugs/fixed/supervisor/bug-many-series-save-per-row.md): Every series' step stored the state of all series
- [many-series-slow-the-journal](bugs/fixed/supervisor/bug-many-series-slow-the-journal.md): Live advice for many series was eight times slower
- [minute-feed-invalidates-meter](bugs/fixed/supervisor/bug-minute-feed-invalidates-meter.md): A one-minute feed with a meter that is read once a step had no reward
- [missed-withdrawal-keeps-trust-region](bugs/fixed/supervisor/bug-missed-withdrawal-keeps-trust-region.md): A missed withdrawal kept the trust region
- [missing-reading-spends-violation-budget](bugs/fixed/supervisor/bug-missing-reading-spends-violation-budget.md): Blank readings spent the violation budget
- [monthly-totals-erode](bugs/fixed/supervisor/bug-monthly-totals-erode.md): A rolling export eroded the cluster's monthly savings
- [new-block-length-misreports-saving](bugs/fixed/supervisor/bug-new-block-length-misreports-saving.md): After a change of `block_hours`, `savings` reported half of the saving
- [next-tasks-amplitude-stops-advice](bugs/fixed/supervisor/bug-next-tasks-amplitude-stops-advice.md): The next task's trial amplitude stops live advice
- [noise-pauses-advice](bugs/fixed/supervisor/bug-noise-pauses-advice.md): Noise paused advice that saved little, or delayed a pause
- [offset-ramp-ignores-base-off-grid](bugs/fixed/supervisor/bug-offset-ramp-ignores-base-off-grid.md): An offset's absolute ramp ignored its base between grid times
- [old-policy-unsupervised](bugs/fixed/supervisor/bug-old-policy-unsupervised.md): A policy of 0.2.0 acted unsupervised, or was misreported
- [on-change-setpoint-breaks-ramp](bugs/fixed/supervisor/bug-on-change-setpoint-breaks-ramp.md): A setpoint that is sent on change broke the ramp
- [on-change-tag-autumn-hour](bugs/fixed/supervisor/bug-on-change-tag-autumn-hour.md): A tag that is sent on change skipped the first autumn hour
- [one-total-breaks-savings-report](bugs/fixed/supervisor/bug-one-total-breaks-savings-report.md): One site's total made the alliance's report fail
- [opc-ua-empty-certificate](bugs/fixed/supervisor/bug-opc-ua-empty-certificate.md): A failed write of the trusted certificate blocks OPC UA for good
- [operator-overridden](bugs/fixed/supervisor/bug-operator-overridden.md): Without a trial, advice overrode an operator
- [overlapping-feed-hides-frozen-meter](bugs/fixed/supervisor/bug-overlapping-feed-hides-frozen-meter.md): A feed that repeats the last hour hid a frozen meter
- [pages-and-messages-mislead](bugs/fixed/supervisor/bug-pages-and-messages-mislead.md): Pages and messages that misled
- [pages-misdescribe-tasks-pilots-and-uploads](bugs/fixed/supervisor/bug-pages-misdescribe-tasks-pilots-and-uploads.md): Pages misdescribed a second task, the pilots and an upload
- [pinned-action-overrides-operator](bugs/fixed/supervisor/bug-pinned-action-overrides-operator.md): A pinned action overrode the operator
- [piped-history-spends-budgets](bugs/fixed/supervisor/bug-piped-history-spends-budgets.md): History that is piped into `advise --live` spends the plant's budgets
- [policy-of-a-site-without-a-log](bugs/fixed/supervisor/bug-policy-of-a-site-without-a-log.md): `local` kept the policy of a site whose log was removed
- [price-change-in-shadow-hides-loss](bugs/fixed/supervisor/bug-price-change-in-shadow-hides-loss.md): A price that fell during shadow mode hid a loss
- [prorated-sub-step-rows-hide-loss](bugs/fixed/supervisor/bug-prorated-sub-step-rows-hide-loss.md): Prorating rows within a step lost rewards, and hid a loss
- [punctual-row](bugs/fixed/supervisor/bug-punctual-row.md): One punctual row erased a trial's record (punctual-row-erases-trial-record)
- [rare-gaps-give-false-saving](bugs/fixed/supervisor/bug-rare-gaps-give-false-saving.md): Unknown steps in a minority of the policy's blocks gave a false saving
- [reboot-resets-trust-region](bugs/fixed/supervisor/bug-reboot-resets-trust-region.md): A start before the first lease reset the trust region
- [recorded-setpoint](bugs/fixed/supervisor/bug-recorded-setpoint.md): A recorded row held another step's setpoint (shadow-records-next-setpoint, K26)
- [reference-error-hides-loss](bugs/fixed/supervisor/bug-reference-error-hides-loss.md): An error of the cost reference hides a loss
- [renamed-loop-resets-accounts](bugs/fixed/supervisor/bug-renamed-loop-resets-accounts.md): Renaming one of two loops reset its accounts
- [renamed-series-loses-advice-records](bugs/fixed/supervisor/bug-renamed-series-loses-advice-records.md): A renamed series lost its saving and its adoption
- [reordered-task-misstates-savings](bugs/fixed/supervisor/bug-reordered-task-misstates-savings.md): `savings` applied the old roles to reordered observations
- [repeated-live-rows-drop-history](bugs/fixed/supervisor/bug-repeated-live-rows-drop-history.md): Repeated live rows discard the history of the lags
- [report-interval-differs](bugs/fixed/supervisor/bug-report-interval-differs.md): `savings --output` gave another interval
- [resent-rows-move-setpoint](bugs/fixed/supervisor/bug-resent-rows-move-setpoint.md): Rows that a feed repeats to a running process count as new steps
- [restart-history-moves-setpoint](bugs/fixed/supervisor/bug-restart-history-moves-setpoint.md): History after a restart moved the setpoint beyond the trust region
- [root-advice-removes-policy](bugs/fixed/supervisor/bug-root-advice-removes-policy.md): Advice that root tried cost the site its policy
- [savings-omits-violation-before-trip](bugs/fixed/supervisor/bug-savings-omits-violation-before-trip.md): `savings` reported 0% violations if each violation tripped the plant (savings-omits-violation-before-trip)
- [savings-pools-revoked-site](bugs/fixed/supervisor/bug-savings-pools-revoked-site.md): `savings` pooled a revoked site's last figure
- [savings-understates-missing-days](bugs/fixed/supervisor/bug-savings-understates-missing-days.md): `missing_days` omitted gaps that covered no whole block (savings-understates-missing-days)
- [savings-vanish-with-policy](bugs/fixed/supervisor/bug-savings-vanish-with-policy.md): A withdrawal removed a plant's measured saving
- [savings-wrong-after-step-change](bugs/fixed/supervisor/bug-savings-wrong-after-step-change.md): A trial's saving is wrong after the task's step changes
- [scheduled-gaps-spend-violation-budget](bugs/fixed/supervisor/bug-scheduled-gaps-spend-violation-budget.md): Gaps on a daily schedule spend the violation budget
- [second-outage-exhausts-accounts](bugs/fixed/supervisor/bug-second-outage-exhausts-accounts.md): A second outage was charged as advised time
- [second-process-erases-fallback](bugs/fixed/supervisor/bug-second-process-erases-fallback.md): A second process erased the first one's fallback
- [sensor-fault-before-a-start](bugs/fixed/supervisor/bug-sensor-fault-before-a-start.md): A sensor that failed before a start passed for a constant or absent one
- [sensor-fault-drives-setpoint-to-maximum](bugs/fixed/supervisor/bug-sensor-fault-drives-setpoint-to-maximum.md): A short sensor fault drove the setpoint to its maximum
- [sensor-fault-hides-violations](bugs/fixed/supervisor/bug-sensor-fault-hides-violations.md): A constraint's sensor that lost gain hid violations
- [series-of-recorded-rows](bugs/fixed/supervisor/bug-series-of-recorded-rows.md): Recorded rows got another series than the log
- [setpoint-jump-starts-fallback](bugs/fixed/supervisor/bug-setpoint-jump-starts-fallback.md): An operator's large setpoint jump starts a fallback
- [settling-change-drops-measured-savings](bugs/fixed/supervisor/bug-settling-change-drops-measured-savings.md): Another block length removed all earlier months
- [several-live-rows-in-a-step](bugs/fixed/supervisor/bug-several-live-rows-in-a-step.md): Each live row counted as a step
- [shadow-advice-resets-accounts](bugs/fixed/supervisor/bug-shadow-advice-resets-accounts.md): One row of a shadow process erased the accounts
- [shadow-rows-charge-accounts](bugs/fixed/supervisor/bug-shadow-rows-charge-accounts.md): A shadow process exhausted the accounts of real advice
- [shadow-visit-forgets-frozen-sensor](bugs/fixed/supervisor/bug-shadow-visit-forgets-frozen-sensor.md): A few rows in shadow mode made real advice forget a frozen sensor
- [site-backup-refused-after-advise-start](bugs/fixed/supervisor/bug-site-backup-refused-after-advise-start.md): A site's backup just after the start of `advise --live` made all later ones fail
- [site-backup-replaces-state](bugs/fixed/supervisor/bug-site-backup-replaces-state.md): A site's backup replaced the only good copy of a trial's state
- [slow-logger-shifts-trial-blocks](bugs/fixed/supervisor/bug-slow-logger-shifts-trial-blocks.md): Rows that were 301 s apart drifted out of their trial blocks
- [slow-meter-loses-shadow-fault](bugs/fixed/supervisor/bug-slow-meter-loses-shadow-fault.md): Real advice forgot a stuck meter that shadow mode had found
- [slow-network-biases-savings](bugs/fixed/supervisor/bug-slow-network-biases-savings.md): A network that settles slowly biased the measured saving (J21)
- [small-offsets-exceed-violation-budget](bugs/fixed/supervisor/bug-small-offsets-exceed-violation-budget.md): A trial's violations exceeded the budget if small offsets caused them
- [soft-sensor-hides-violation](bugs/fixed/supervisor/bug-soft-sensor-hides-violation.md): A soft sensor hides a violation
- [spike-or-wrong-reading](bugs/fixed/supervisor/bug-spike-or-wrong-reading.md): A cost spike and a wrong reading were charged alike
- [stale-bias-hides-loss](bugs/fixed/supervisor/bug-stale-bias-hides-loss.md): The bias of an old cost reference hides losses under a new one
- [stale-timestamp](bugs/fixed/supervisor/bug-stale-timestamp.md): One stale timestamp erased a trial's samples (K5)
- [start-up-step-counts-as-running](bugs/fixed/supervisor/bug-start-up-step-counts-as-running.md): `control` counted a violation in a step that `running` excludes (start-up-step-counts-as-running)
- [step-change-stops-trial](bugs/fixed/supervisor/bug-step-change-stops-trial.md): A task with another step stopped advice at a site with a trial
- [stepwise-meter-hides-loss](bugs/fixed/supervisor/bug-stepwise-meter-hides-loss.md): A meter that is read every 15 minutes made the loss budgets 16 times as large
- [stop-between-rows-counts-as-violation](bugs/fixed/supervisor/bug-stop-between-rows-counts-as-violation.md): A stop between two rows counts as a violation (a limit)
- [stop-within-a-step-is-free](bugs/fixed/supervisor/bug-stop-within-a-step-is-free.md): A stop that ended before the next step spent no allowance
- [supervisor-blind-while-disabled](bugs/fixed/supervisor/bug-supervisor-blind-while-disabled.md): The supervisor saw nothing while `enable` was off
- [task-change-accepts-truncated-config](bugs/fixed/supervisor/bug-task-change-accepts-truncated-config.md): A task change applied a truncated config
- [task-edit-applies-control-mode](bugs/fixed/supervisor/bug-task-edit-applies-control-mode.md): A changed task made a service in shadow mode take control
- [trial-bypassed-safeguards](bugs/fixed/supervisor/bug-trial-bypassed-safeguards.md): A trial bypassed the safeguards
- [trial-lost-when-series-is-named](bugs/fixed/supervisor/bug-trial-lost-when-series-is-named.md): A trial's earlier blocks vanish once the live rows name their series
- [trial-stuck-after-future-timestamp](bugs/fixed/supervisor/bug-trial-stuck-after-future-timestamp.md): One future timestamp stopped a trial for good
- [trip-cancels-violation](bugs/fixed/supervisor/bug-trip-cancels-violation.md): A trip cancelled a violation
- [two-separate-markers-pause-for-a-year](bugs/fixed/supervisor/bug-two-separate-markers-pause-for-a-year.md): Two markers over an hour apart exhausted the year's budget
- [two-wrong-readings-pause-for-a-year](bugs/fixed/supervisor/bug-two-wrong-readings-pause-for-a-year.md): Two wrong readings paused advice for a year
- [unbounded-trial-harm](bugs/fixed/supervisor/bug-unbounded-trial-harm.md): Nothing bounded a trial's harm
- [undone-limit-stops-control](bugs/fixed/supervisor/bug-undone-limit-stops-control.md): An undone edit of a limit stopped `control` at the next task change
- [unfollowed-advice](bugs/fixed/supervisor/bug-unfollowed-advice.md): Ignored advice widened the trust region
- [unlogged-harm-within-allowance](bugs/fixed/supervisor/bug-unlogged-harm-within-allowance.md): A cost without a reading was charged only as time
- [unreadable-violation](bugs/fixed/supervisor/bug-unreadable-violation.md): A violation beyond the sensor's range cost nothing
- [unshared-sensor-violation-ignored](bugs/fixed/supervisor/bug-unshared-sensor-violation-ignored.md): Advice ignored a violated constraint whose sensor is not shared
- [untrained-sensor-freezes](bugs/fixed/supervisor/bug-untrained-sensor-freezes.md): A frozen sensor that the policy's log lacked blocked advice
- [unused-switch](bugs/fixed/supervisor/bug-unused-switch.md): A policy could turn on a switch that was never on
- [unverified-control](bugs/fixed/supervisor/bug-unverified-control.md): `control` stayed active without control of the plant
- [violation-without-fallback](bugs/fixed/supervisor/bug-violation-without-fallback.md): A violation started no fallback
- [zero-omitting-feed-hides-loss](bugs/fixed/supervisor/bug-zero-omitting-feed-hides-loss.md): A live feed that omits a zero reward in every step hides any loss

## Fixed bugs: learner

- [absence-releases-worse-policy](bugs/fixed/learner/bug-absence-releases-worse-policy.md): A much worse policy replaced the release after the best-run quarter missed a night
- [absence-worsens-shared-file](bugs/fixed/learner/bug-absence-worsens-shared-file.md): A night without one of four sites released a costlier shared file
- [absent-sensor-shifts-policies](bugs/fixed/learner/bug-absent-sensor-shifts-policies.md): While the only plant with an optional sensor was offline, every round was refused
- [absent-site-disables-shared-range](bugs/fixed/learner/bug-absent-site-disables-shared-range.md): One absent honest site turns the shared range off
- [added-history-stops-training](bugs/fixed/learner/bug-added-history-stops-training.md): A log that gained other seasons stopped the training
- [backfilled-log-releases-costlier-policy](bugs/fixed/learner/bug-backfilled-log-releases-costlier-policy.md): A completed log released a costlier shared policy
- [chained-comparison](bugs/fixed/learner/bug-chained-comparison.md): `78 < supply < 82` was always true
- [check-changed-during-run](bugs/fixed/learner/bug-check-changed-during-run.md): The gate compared scores of two different checks
- [constant-gain-error-is-not-flagged](bugs/fixed/learner/bug-constant-gain-error-is-not-flagged.md): A meter's constant gain error is not flagged (a limit)
- [decline-after-peak](bugs/fixed/learner/bug-decline-after-peak.md): A run's policy declines after its peak
- [discount-change-lifts-reversed-meter-flag](bugs/fixed/learner/bug-discount-change-lifts-reversed-meter-flag.md): After a change of `discount`, a merge of two sites made a reversed meter adopt
- [evaluate-ignores-edited-task](bugs/fixed/learner/bug-evaluate-ignores-edited-task.md): `evaluate` ignored the order of an edited task's observations
- [false-coverage-fails-every-merge](bugs/fixed/learner/bug-false-coverage-fails-every-merge.md): One upload's coverage made every later merge fail
- [false-evaluators](bugs/fixed/learner/bug-false-evaluators.md): False evaluators hid a candidate's loss
- [false-quarter-blocks-releases](bugs/fixed/learner/bug-false-quarter-blocks-releases.md): A quarter of false evaluators blocked every release
- [first-fit-refused-forever](bugs/fixed/learner/bug-first-fit-refused-forever.md): A fleet whose operators score below the untrained policy never got a policy
- [flag-lapses-in-small-round](bugs/fixed/learner/bug-flag-lapses-in-small-round.md): A flagged site was merged in a round that missed another site
- [flagged-evaluators-refuse-gains](bugs/fixed/learner/bug-flagged-evaluators-refuse-gains.md): Flagged sites made the fleet check refuse better versions
- [flagged-sites-shape-the-merge](bugs/fixed/learner/bug-flagged-sites-shape-the-merge.md): Flagged sites shaped the merge
- [fleet-score-drop](bugs/fixed/learner/bug-fleet-score-drop.md): The fleet check published a version whose score was 10% lower
- [held-site-keeps-version-released-twice](bugs/fixed/learner/bug-held-site-keeps-version-released-twice.md): A held site kept a version that was released again and rolled back
- [honest-upload-flagged-inconsistent](bugs/fixed/learner/bug-honest-upload-flagged-inconsistent.md): An honest plant in a mild climate was flagged as `inconsistent_upload`
- [longer-log-flagged-wrong-unit](bugs/fixed/learner/bug-longer-log-flagged-wrong-unit.md): Correct logs were flagged as `wrong_unit` for covering more seasons
- [memorized-row](bugs/fixed/learner/bug-memorized-row.md): An uploaded network memorizes an unusual row (J26)
- [merged-count-underflows](bugs/fixed/learner/bug-merged-count-underflows.md): A flagged site's count of merged uploads underflowed
- [narrow-majority-outvotes-dithering-sites](bugs/fixed/learner/bug-narrow-majority-outvotes-dithering-sites.md): A majority with little variation outvoted the dithering sites, and got them flagged
- [night-reverses-policy](bugs/fixed/learner/bug-night-reverses-policy.md): One night could reverse a policy that saves
- [noisy-site-disables-shared-range](bugs/fixed/learner/bug-noisy-site-disables-shared-range.md): One noisy honest site beside a faulty quarter turns the shared range off
- [offline-quarter-beside-poor-explorers](bugs/fixed/learner/bug-offline-quarter-beside-poor-explorers.md): Without three honest sites, a poor quarter took the release far below the best operator
- [offline-site-erases-fleet-limits](bugs/fixed/learner/bug-offline-site-erases-fleet-limits.md): One offline site made the release erase every plant's saving
- [one-noisy-site-disputes-action](bugs/fixed/learner/bug-one-noisy-site-disputes-action.md): One site with noisy setpoints starts a dispute for the whole fleet
- [one-step-episodes](bugs/fixed/learner/bug-one-step-episodes.md): A log of one-step episodes could not train
- [one-upload-panics-every-merge](bugs/fixed/learner/bug-one-upload-panics-every-merge.md): One upload panics every merge
- [overheated-buildings-ruin-shared-policy](bugs/fixed/learner/bug-overheated-buildings-ruin-shared-policy.md): Overheated buildings ruined the shared policy
- [pilot-release-never-replaced](bugs/fixed/learner/bug-pilot-release-never-replaced.md): A pilot's release stayed after the fleet had grown
- [policy-file-ignores-compound-constraint](bugs/fixed/learner/bug-policy-file-ignores-compound-constraint.md): A policy file ignored a constraint on several observations (E36)
- [policy-file-rows-count-as-own](bugs/fixed/learner/bug-policy-file-rows-count-as-own.md): A policy file's rows count as the plant's own operation (E32)
- [pollution-in-small-fleets](bugs/fixed/learner/bug-pollution-in-small-fleets.md): Wrong meters pulled small fleets below the best operator
- [price-change-before-most-logs](bugs/fixed/learner/bug-price-change-before-most-logs.md): A shared price change flagged a log that covers other dates
- [quarter-with-shifted-curve](bugs/fixed/learner/bug-quarter-with-shifted-curve.md): A quarter whose heating curve is 5 K off ruined the shared policy
- [recent-meter-step-not-flagged](bugs/fixed/learner/bug-recent-meter-step-not-flagged.md): A recent meter step was not flagged among slightly longer logs
- [respelled-sensor-tag-counts-as-cost](bugs/fixed/learner/bug-respelled-sensor-tag-counts-as-cost.md): A respelled sensor tag counts as a cost
- [restore-compares-two-checks](bugs/fixed/learner/bug-restore-compares-two-checks.md): A restore chose its best version by scores of different checks
- [reversed-quarter-hides-reward-effect](bugs/fixed/learner/bug-reversed-quarter-hides-reward-effect.md): Reversed meters at a quarter of unlike plants ended every plant's saving
- [reward-pays-for-undersupply](bugs/fixed/learner/bug-reward-pays-for-undersupply.md): Advice went on while the reward paid for undersupply
- [ruinous-release-outranks-good-versions](bugs/fixed/learner/bug-ruinous-release-outranks-good-versions.md): A release from wrong logs outranked later versions after their correction
- [seasonal-window-restarts-policy](bugs/fixed/learner/bug-seasonal-window-restarts-policy.md): A log of one season counted as corrected
- [sensor-tag-named-like-cost](bugs/fixed/learner/bug-sensor-tag-named-like-cost.md): A sensor's tag with a cost's name stopped training (derived-input-name-stops-training, shared-reward-tag-stops-training)
- [shared-price-rise-flags-site](bugs/fixed/learner/bug-shared-price-rise-flags-site.md): A price rise at every plant flagged the plant with the largest log
- [small-constant-stops-training](bugs/fixed/learner/bug-small-constant-stops-training.md): A small constant, or an optional sensor far from zero, stops the training
- [status-compares-fleet-scores](bugs/fixed/learner/bug-status-compares-fleet-scores.md): `status` subtracted the fleet scores of two nights
- [trial-plant-flagged-wrong-unit](bugs/fixed/learner/bug-trial-plant-flagged-wrong-unit.md): A plant whose trial succeeded was flagged as `wrong_unit`
- [undone-policy-keeps-running](bugs/fixed/learner/bug-undone-policy-keeps-running.md): A withdrawn or rolled-back policy kept running
- [upgraded-fleet-keeps-old-policy](bugs/fixed/learner/bug-upgraded-fleet-keeps-old-policy.md): An upgraded fleet kept its old release, and saved less
- [wide-explorers-outweigh-the-others](bugs/fixed/learner/bug-wide-explorers-outweigh-the-others.md): A widely exploring quarter outweighed the other sites at their own setpoints
