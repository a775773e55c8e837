//! Publishing versions (P1, P2, P5).

use std::collections::BTreeMap;

use pessimist_types::{Hash, Receipt, RejectionReason, SiteId};

use super::rounds::check_quorum;
use super::uploads::Resolution;
use super::{Ledger, Outcome, require};
use crate::queries::{find_policy, get_existing_version};
use crate::records::{EVIDENCE_LISTS, encode_upload_list};
use crate::signing::Keyring;
use crate::tables::{MANIFESTS, RUNS, SCORES, SEALED, UPLOAD_LISTS, get_blob_table};
use crate::{
    Baselines, Blob, BlobKind, CommandError, Evidence, LedgerState, Manifest, MergedUpload, Publication, Queries,
    Rejection, Round, RoundStatus, Run, RunSpec, ScoredVersion, TaskQueries, Version, VersionKind, is_fleet_check,
    is_stale, update_step_scale,
};

pub(super) fn validate_check_id(check_id: &str) -> Outcome<()> {
    let limit = RunSpec::MAX_LABEL_BYTES;
    require!(check_id.len() <= limit, InvalidArgument, "check_id must have at most {limit} bytes");
    Ok(())
}

/// Returns a manifest without the fields that `append_version` sets and those that only a merge has.
fn create_manifest(kind: VersionKind, run: &Run, model: &Blob, check_id: String, score: f64) -> Manifest {
    Manifest {
        format_version: Manifest::FORMAT_VERSION,
        kind,
        run: run.run,
        task_hash: run.task_hash,
        model_signature: run.model_signature.clone(),
        model_hash: model.hash,
        model_size_bytes: model.size_bytes,
        check_id,
        score,
        experiment: run.get_experiment().map(str::to_owned),
        ..Manifest::default()
    }
}

/// JSON cannot hold non-finite numbers, and faulty evidence is no reason to lose a good candidate.
pub(super) fn sanitize_evidence(evidence: Evidence) -> Evidence {
    let sanitize_value = |value: f32| if value.is_finite() { value } else { 0.0 };
    Evidence {
        weight: sanitize_value(evidence.weight),
        disagreement: sanitize_value(evidence.disagreement),
        ..evidence
    }
}

struct UploadList {
    hash: Hash,
    compressed_bytes: Vec<u8>,
}

impl UploadList {
    fn new(uploads: &[MergedUpload], has_evidence_list: bool) -> Self {
        let bytes = match has_evidence_list {
            true => encode_upload_list(uploads),
            false => serde_json::to_vec(uploads).expect("an upload list has no maps"),
        };
        Self { hash: Hash::digest_bytes(&bytes), compressed_bytes: miniz_oxide::deflate::compress_to_vec(&bytes, 2) }
    }
}

impl Ledger<'_> {
    pub(super) fn publish_initial_version(
        &mut self,
        run: u64,
        model: Blob,
        check_id: String,
        score: f64,
        now_ms: u64,
    ) -> Outcome<Version> {
        let run = self.load_active_run(run)?;
        // A task that has a policy starts anew if its check has changed, and keeps what the merge knows of the sites.
        let has_policy = find_policy(self.store, &self.state, &run)?.is_some();
        let may_restart = self.has_version_5_rules()
            && run.baselines.is_none()
            && self.store.get_latest_version()?.is_some_and(|latest| latest.manifest.run != run.run);
        require!(!has_policy || may_restart, Outdated, "run {} already has a policy", run.run);
        require!(score.is_finite(), InvalidArgument, "the initial score {score} must be finite");
        validate_check_id(&check_id)?;
        self.check_copies(BlobKind::Model, &model)?;

        let manifest = create_manifest(VersionKind::Initial, &run, &model, check_id, score);
        let version = self.append_version(manifest, &[], now_ms)?;
        self.save_blob(BlobKind::Model, model)?;
        if !has_policy {
            self.replace_merge_state(None)?;
        }
        self.state.best_version = self.state.latest_version;
        Ok(version)
    }

    /// Returns the version that an earlier attempt of the same command published.
    pub(super) fn find_published_version(&self, round: &Round, model: &Blob) -> Outcome<Option<Version>> {
        let Some(version) = round.version else { return Ok(None) };
        let existing = get_existing_version(self.store, version)?;
        require!(existing.manifest.model_hash == model.hash, Outdated, "round {} published another model", round.round);
        Ok(Some(existing))
    }

    /// Checks that a candidate is for the sealed round and its check. Returns the run, with its baselines taken out.
    pub(super) fn load_gate(&self, round: &Round, parent_hash: Hash, check_id: &str) -> Outcome<(Run, Baselines)> {
        let Round { round: number, status, base_version, .. } = round;
        require!(*status == RoundStatus::Sealed, Outdated, "round {number} has the status {status:?}");
        require!(parent_hash == round.base_hash, Outdated, "parent_hash is not the hash of version {base_version}");
        let mut run = RUNS.get_existing(self.store, &round.run)?;
        let baselines = run.baselines.take().filter(|baselines| baselines.check_id == check_id);
        Ok((run, baselines.ok_or_else(|| CommandError::Outdated("the baselines come from another check".into()))?))
    }

    pub(super) fn publish_version(&mut self, publication: Publication) -> Outcome<Version> {
        let round = self.load_round(publication.round)?;
        if let Some(existing) = self.find_published_version(&round, &publication.model)? {
            return Ok(existing);
        }
        let (run, baselines) = self.load_gate(&round, publication.parent_hash, &publication.check_id)?;
        require!(!is_fleet_check(&publication.check_id), InvalidArgument, "the fleet check needs compared_scores");
        self.save_publication(round, run, baselines, publication, true)
    }

    pub(super) fn save_publication(
        &mut self,
        mut round: Round,
        mut run: Run,
        baselines: Baselines,
        publication: Publication,
        is_trained: bool,
    ) -> Outcome<Version> {
        let Publication { model, merge_state, check_id, score, used, rejected, now_ms, .. } = publication;
        if let Some(reason) = self.find_refusal_reason(&run, score, &baselines)? {
            return Err(CommandError::GateFailed(reason).into());
        }
        let used_count = used.len() as u32;
        let resolutions = self.partition_sealed_uploads(used, rejected)?;
        check_quorum(&round, used_count)?;
        self.check_copies(BlobKind::Model, &model)?;
        merge_state.iter().try_for_each(|blob| self.check_copies(BlobKind::MergeState, blob))?;

        let number = self.state.next_version;
        let mut uploads = Vec::new();
        for (receipt, resolution) in &resolutions {
            if let Resolution::Merged { evidence, .. } = *resolution {
                let Receipt { site, round, hash, base_version, .. } = receipt.clone();
                assert!(
                    base_version < number && !is_stale(base_version, number - 1),
                    "{receipt:?} cannot join version {number}"
                );
                uploads.push(MergedUpload { site, round, hash, base_version, evidence });
            }
        }
        // Encoding a large fleet's list takes a third as long as resolving its uploads.
        let has_evidence_list = self.has_version_5_rules();
        let upload_list = std::thread::scope(|scope| {
            let encoder = scope.spawn(|| UploadList::new(&uploads, has_evidence_list));
            (resolutions.into_iter())
                .try_for_each(|(receipt, resolution)| self.resolve_upload(SEALED, &receipt, resolution))
                .map(|()| encoder.join().expect("an upload list has no maps"))
        })?;
        self.reject_unsealed_uploads(RejectionReason::Stale, |receipt| is_stale(receipt.base_version, number))?;
        let manifest = Manifest {
            round: Some(round.round),
            parent_score: Some(baselines.previous_score),
            best_score: Some(baselines.best_score),
            active_site_count: round.active_site_count,
            is_untrained: !is_trained,
            ..create_manifest(VersionKind::Merged, &run, &model, check_id, score)
        };
        let version = self.append_listed_version(manifest, &uploads, upload_list, now_ms)?;
        self.save_blob(BlobKind::Model, model)?;
        self.replace_merge_state(merge_state)?;

        if score > baselines.best_score {
            self.state.best_version = Some(number);
        }
        if is_trained && run.best.is_none_or(|best| score >= best.score) {
            run.best = Some(ScoredVersion { version: number, score });
        }
        run.baselines =
            Some(Baselines { previous_score: score, best_score: baselines.best_score.max(score), ..baselines });
        run.published_count += 1;
        run.step_scale = update_step_scale(run.step_scale, true);
        RUNS.put_record(self.store, &run.run, &run)?;
        round.status = RoundStatus::Published;
        round.version = Some(number);
        round.candidate_score = Some(score);
        if !self.has_version_1_rules() {
            round.reported_count = used_count;
        }
        self.close_round(round, &uploads.iter().map(|upload| &upload.site).collect(), now_ms)?;
        Ok(version)
    }

    /// Pairs each sealed upload, in site order, with its outcome. The lists must name each sealed site exactly once.
    fn partition_sealed_uploads(
        &self,
        used: Vec<(SiteId, Evidence)>,
        rejected: Vec<(SiteId, Rejection)>,
    ) -> Outcome<Vec<(Receipt, Resolution)>> {
        let version = self.state.next_version;
        let listed_count = used.len() + rejected.len();
        let resolutions: BTreeMap<SiteId, Resolution> = used
            .into_iter()
            .map(|(site, evidence)| (site, Resolution::Merged { version, evidence: sanitize_evidence(evidence) }))
            .chain(rejected.into_iter().map(|(site, rejection)| (site, Resolution::Rejected(rejection))))
            .collect();
        require!(resolutions.len() == listed_count, InvalidArgument, "used and rejected list a site twice");
        let sealed = SEALED.list_all(self.store)?;
        let is_partition = resolutions.keys().eq(sealed.iter().map(|receipt| &receipt.site));
        require!(is_partition, Outdated, "used and rejected do not list exactly the {} sealed uploads", sealed.len());
        Ok(sealed.into_iter().zip(resolutions.into_values()).collect())
    }

    /// Numbers `manifest`, links it to the latest version and to `uploads`, and stores the bytes of both.
    pub(super) fn append_version(
        &mut self,
        manifest: Manifest,
        uploads: &[MergedUpload],
        now_ms: u64,
    ) -> Outcome<Version> {
        self.append_listed_version(manifest, uploads, UploadList::new(uploads, self.has_version_5_rules()), now_ms)
    }

    fn append_listed_version(
        &mut self,
        manifest: Manifest,
        uploads: &[MergedUpload],
        upload_list: UploadList,
        now_ms: u64,
    ) -> Outcome<Version> {
        let parent = self.state.latest_version.map(|version| get_existing_version(self.store, version)).transpose()?;
        if self.has_version_5_rules() {
            let evidence = uploads.iter().map(|upload| upload.evidence).collect();
            EVIDENCE_LISTS.put_record(self.store, &self.state.next_version, &evidence)?;
        }
        let manifest = Manifest {
            version: self.state.next_version,
            epoch: self.state.epoch,
            parent_version: self.state.latest_version,
            parent_hash: parent.map(|parent| parent.hash),
            upload_count: uploads.len() as u32,
            upload_list_hash: upload_list.hash,
            published_at_ms: now_ms,
            ..manifest
        };
        let mut bytes = serde_json::to_vec(&manifest).expect("a manifest has no maps");
        if let Some(keys) = Keyring::load_keys(self.store)?.filter(|_| !self.has_version_5_rules()) {
            bytes = keys.sign_json(bytes);
        }
        UPLOAD_LISTS.put_record(self.store, &manifest.version, &upload_list.compressed_bytes)?;
        self.cache_score(&manifest.check_id, manifest.model_hash, manifest.score)?;
        self.save_manifest(&manifest, &bytes)?;
        self.state.last_allocated_at_ms = now_ms;
        Ok(Version { hash: Hash::digest_bytes(&bytes), manifest })
    }

    pub(super) fn save_manifest(&mut self, manifest: &Manifest, bytes: &Vec<u8>) -> Outcome<()> {
        MANIFESTS.put_record(self.store, &manifest.version, bytes)?;
        self.state.latest_version = Some(manifest.version);
        self.state.next_version = manifest.version + 1;
        if manifest.kind != VersionKind::Merged {
            self.state.first_policy_version = manifest.version;
        }
        Ok(())
    }

    pub(super) fn replace_merge_state(&mut self, merge_state: Option<Blob>) -> Outcome<()> {
        self.set_merge_states(merge_state.as_ref().map(|blob| blob.hash), self.state.production_merge_state)?;
        merge_state.map_or(Ok(()), |blob| self.save_blob(BlobKind::MergeState, blob))
    }

    /// A replaced merge state stays live while any task names the same bytes.
    pub(super) fn set_merge_states(&mut self, current: Option<Hash>, production: Option<Hash>) -> Outcome<()> {
        let list_hashes = |state: &LedgerState| [state.merge_state, state.production_merge_state];
        let (replaced, mut named) = (list_hashes(&self.state), vec![current, production]);
        (self.state.merge_state, self.state.production_merge_state) = (current, production);
        for task in self.store.list_task_ids()?.into_iter().filter(|&task| task != self.store.task) {
            named.extend(list_hashes(&self.store.select_task(task).get_state()?));
        }
        for hash in replaced.into_iter().filter(|hash| !named.contains(hash)).flatten() {
            get_blob_table(BlobKind::MergeState).delete_record(self.store, &hash)?;
        }
        Ok(())
    }

    pub(super) fn cache_score(&mut self, check_id: &str, model_hash: Hash, score: f64) -> Outcome<()> {
        if self.has_version_1_rules() {
            SCORES.put_record(self.store, &(Hash::digest_bytes(check_id.as_bytes()), model_hash), &score)?;
        }
        Ok(())
    }

    pub(super) fn has_model(&self, version: u64) -> Outcome<bool> {
        let Some(version) = self.store.get_version(version)? else { return Ok(false) };
        Ok(get_blob_table(BlobKind::Model).get_record(self.store, &version.manifest.model_hash)?.is_some())
    }
}
