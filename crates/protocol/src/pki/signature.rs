//! A node's signature on a message, which stays verifiable after its certificate has expired or was replaced.

use std::cell::RefCell;
use std::sync::Arc;

use ring::signature::{ECDSA_P256_SHA256_ASN1, ECDSA_P384_SHA384_ASN1, UnparsedPublicKey};
use rustls::SignatureScheme;
use rustls::pki_types::CertificateDer;
use rustls::sign::CertifiedKey;
use serde::{Deserialize, Serialize};

use super::trust::parse_certificate;
use super::{CertificateInfo, Credentials, Generation, Identity, PkiError, Role};

/// No message that TLS signs with the same key begins with this.
const CONTEXT: &[u8] = b"Pessimist node signature 1\0";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeSignature {
    /// As in a TLS handshake: the node's certificate in DER, and then those of its issuers.
    certificates: Vec<Vec<u8>>,
    signature: Vec<u8>,
}

type SignedMessage = (Arc<CertifiedKey>, Vec<u8>, NodeSignature);

thread_local! {
    /// In each round, a node signs the same statement for thousands of sites.
    static LAST_SIGNATURE: RefCell<Option<SignedMessage>> = const { RefCell::new(None) };
}

fn create_signature(key: &CertifiedKey, message: &[u8]) -> Result<NodeSignature, PkiError> {
    // Releases up to 0.2.0 generated P-384 keys.
    let signer =
        key.key.choose_scheme(&[SignatureScheme::ECDSA_NISTP256_SHA256, SignatureScheme::ECDSA_NISTP384_SHA384]);
    let signer = signer.ok_or_else(|| PkiError::from_cause("key.pem", "it is no P-256 or P-384 key"))?;
    let signature =
        signer.sign(&[CONTEXT, message].concat()).map_err(|error| PkiError::from_cause("key.pem", error))?;
    Ok(NodeSignature { certificates: key.cert.iter().map(|der| der.to_vec()).collect(), signature })
}

impl Credentials {
    pub fn sign_message(&self, message: &[u8]) -> Result<NodeSignature, PkiError> {
        let key = self.get_certified_key();
        LAST_SIGNATURE.with_borrow_mut(|last| match last {
            Some((last_key, last_message, signature)) if Arc::ptr_eq(last_key, &key) && last_message == message => {
                Ok(signature.clone())
            }
            _ => {
                let signature = create_signature(&key, message)?;
                Ok(last.insert((key, message.to_vec(), signature)).2.clone())
            }
        })
    }

    /// Returns the node of this cluster that has signed `message`, and the generation of its authority.
    pub fn verify_message(&self, message: &[u8], signed: &NodeSignature) -> Result<(Identity, Generation), PkiError> {
        let create_error = |cause| PkiError::from_cause("signature", cause);
        let chain: Vec<_> = signed.certificates.iter().map(|der| CertificateDer::from_slice(der)).collect();
        let (leaf, issuers) = chain.split_first().ok_or_else(|| create_error("it has no certificate"))?;
        let identity = CertificateInfo::from_der(leaf)?.identity;
        let generation = self.get_trust().find_issuer_generation(leaf, issuers).filter(|_| identity.role == Role::Node);
        let generation = generation.ok_or_else(|| create_error("its signer is no node of this cluster"))?;
        let leaf = parse_certificate(leaf).expect("`CertificateInfo` has parsed it");
        let (key, message) = (&leaf.public_key().subject_public_key.data, [CONTEXT, message].concat());
        [&ECDSA_P256_SHA256_ASN1, &ECDSA_P384_SHA384_ASN1]
            .into_iter()
            .find(|&algorithm| UnparsedPublicKey::new(algorithm, key).verify(&message, &signed.signature).is_ok())
            .ok_or_else(|| create_error("it does not match the message"))?;
        Ok((identity, generation))
    }
}
