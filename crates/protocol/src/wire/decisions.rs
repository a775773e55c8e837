//! Messages by which a site keeps the chain of decisions, and returns it.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use pessimist_ledger::{Generation, RecordMark, Restrictions, SiteHistory, Statement, decode_value, encode_value};
use pessimist_types::{Hash, Upload};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use utoipa::ToSchema;

use super::VersionMark;
use super::bounded_list::deserialize_list;
use crate::pki::{Credentials, Identity, NodeSignature, PkiError};

/// The most records in one message. Ten years of nights have about 200,000.
const MAX_RECORD_COUNT: usize = 2_000_000;
/// The most statements that a site returns. It keeps one for each recovery that it has not seen end, and one more.
const MAX_STATEMENT_COUNT: usize = 64;
/// The most signed texts in one request. An agent sends 100.
const MAX_SIGNED_TEXT_COUNT: usize = 1000;
pub const MAX_RETURNED_UPLOAD_COUNT: usize = 100;

/// Bytes that only `pessimist` interprets. JSON has them in base64.
#[derive(Clone, Debug, PartialEq, ToSchema)]
#[schema(value_type = String)]
pub struct OpaqueBytes(pub Vec<u8>);

impl Serialize for OpaqueBytes {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            STANDARD.encode(&self.0).serialize(serializer)
        } else {
            self.0.serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for OpaqueBytes {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            STANDARD.decode(String::deserialize(deserializer)?).map(Self).map_err(de::Error::custom)
        } else {
            Vec::deserialize(deserializer).map(Self)
        }
    }
}

/// What a node has signed for one site.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SignedStatement {
    statement: OpaqueBytes,
    signature: OpaqueBytes,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum StatementBody {
    Chain(Statement),
    Restrictions(Restrictions),
}

impl StatementBody {
    pub fn get_generation(&self) -> Generation {
        match self {
            Self::Chain(statement) => statement.head.generation,
            Self::Restrictions(restrictions) => restrictions.generation,
        }
    }
}

impl SignedStatement {
    pub fn sign_body(body: &StatementBody, credentials: &Credentials) -> Result<Self, PkiError> {
        let bytes = encode_value(body);
        let signature = OpaqueBytes(encode_value(&credentials.sign_message(&bytes)?));
        Ok(Self { statement: OpaqueBytes(bytes), signature })
    }

    /// For a site, which has received it from a node over TLS.
    pub fn decode_unverified(&self) -> Result<StatementBody, PkiError> {
        decode_value(&self.statement.0).map_err(|error| PkiError::from_cause("statement", error))
    }

    /// Returns the body with the node that has signed it.
    pub fn verify_body(&self, credentials: &Credentials) -> Result<(StatementBody, Identity), PkiError> {
        let signature: NodeSignature =
            decode_value(&self.signature.0).map_err(|error| PkiError::from_cause("signature", error))?;
        let (signer, generation) = credentials.verify_message(&self.statement.0, &signature)?;
        let body = self.decode_unverified()?;
        if body.get_generation() > generation {
            let cause = format!("it is of generation {}, but its signer of {generation}", body.get_generation());
            return Err(PkiError::from_cause("statement", cause));
        }
        Ok((body, signer))
    }
}

/// What a site has of the chain. A site that has nothing sends zeros.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DecisionCursor {
    /// The fields of the last statement's head.
    pub generation: Generation,
    pub index: u64,
    pub hash: Hash,
    /// The reply has the records after these.
    pub records: RecordMark,
    /// That of the last statement with registry entries.
    #[serde(rename = "roster_index")]
    pub registry_index: u64,
}

/// What a site lacks of the chain.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum DecisionUpdate {
    /// `cursor` is that of a site that has stored `page`.
    Page { page: SignedRecords, cursor: DecisionCursor },
    /// The cluster lacks the cursor's records, as after a recovery without this site. Ask again with fewer.
    Diverged,
    /// During a recovery, its withdrawals and revocations. Keep them until a page of that or a later generation.
    Restrictions(SignedStatement),
}

/// A statement, with the last of the records that it covers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SignedRecords {
    pub statement: SignedStatement,
    #[serde(deserialize_with = "deserialize_list::<_, _, MAX_RECORD_COUNT>")]
    pub records: Vec<OpaqueBytes>,
}

/// The body of `POST /v1/recovery/decisions`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ReturnedDecisions {
    /// The site's last statement. Absent if it has none.
    pub latest: Option<SignedRecords>,
    /// The site's last statement with registry entries, and its `restrictions`.
    #[serde(default, deserialize_with = "deserialize_list::<_, _, MAX_STATEMENT_COUNT>")]
    pub statements: Vec<SignedStatement>,
    /// From a site without a statement: the manifests and lists that release 0.2.0 or 0.3.0 has signed.
    #[serde(default, deserialize_with = "deserialize_list::<_, _, MAX_SIGNED_TEXT_COUNT>")]
    pub signed_texts: Vec<String>,
}

/// The reply to `POST /v1/recovery/decisions`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RecoveryInvitation {
    /// If true, the site moves to the authority, returns its models, and then reports.
    pub is_report_due: bool,
    pub epoch: u64,
    /// `signed_texts` needs only the manifests after this one.
    pub latest_version: Option<u64>,
    /// The contents of `ca.pem` and `ca-history.pem`.
    pub authority_pem: String,
    /// The rounds of the site's uploads that are pending in the restored state.
    pub pending_rounds: Vec<u64>,
}

/// The body of `POST /v1/recovery/reports`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RecoveryReport {
    /// The invitation's. Another epoch refuses the report.
    pub epoch: u64,
    pub highest_seen: Option<VersionMark>,
    pub history: SiteHistory,
    /// What the site was told of the uploads in `pending_rounds`.
    #[serde(default)]
    pub outcomes: Vec<Upload>,
}

/// The body of `POST /v1/recovery/uploads`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ReturnedUploads {
    /// At most 100, in ascending order of their rounds.
    #[serde(deserialize_with = "deserialize_list::<_, _, MAX_RETURNED_UPLOAD_COUNT>")]
    pub uploads: Vec<Upload>,
}
