//! Sends an upload, and fetches its outcome.

use std::time::Instant;

use bytes::Bytes;
use pessimist_protocol::ClientError;
use pessimist_protocol::wire::ErrorCode;

use super::Agent;
use crate::state::Record;

impl Agent<'_> {
    pub(super) async fn send_upload(&mut self, round: u64, contents: Bytes, is_retry: bool) -> anyhow::Result<()> {
        match self.client.send_upload(&self.site, round, contents, is_retry).await {
            Ok(upload) => self.append_records(&[Record::Upload(upload)]).await?,
            Err(ClientError::Refused(error)) => {
                tracing::warn!(round, %error, "the cluster refused the upload");
                self.state.discard_outbox();
            }
            Err(error) => return Err(error.into()),
        }
        self.report.borrow_mut().progress.finish_phase(Instant::now());
        Ok(())
    }

    pub(super) async fn follow_upload(&mut self, round: u64) -> anyhow::Result<()> {
        match self.client.get_upload(&self.site, round).await {
            Ok(upload) if self.state.is_upload_new(&upload) => self.append_records(&[Record::Upload(upload)]).await?,
            Ok(_) => {}
            Err(error) if error.get_code() == Some(ErrorCode::NotFound) => {
                tracing::warn!(round, "the cluster no longer has this acknowledged upload");
                self.append_records(&[Record::UploadLost { round }]).await?;
            }
            Err(error) => return Err(error.into()),
        }
        self.state.finish_following(round);
        Ok(())
    }
}
