//! The versioned binary format of the data that only this crate reads: scores, merge state and site state.

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::Error;

const FORMAT_VERSION: u8 = 1;

pub fn encode_value(value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, vec![FORMAT_VERSION]).expect("plain data serializes")
}

pub fn decode_value<T: DeserializeOwned>(name: &str, bytes: &[u8]) -> Result<T, Error> {
    match bytes.split_first() {
        Some((&FORMAT_VERSION, body)) => {
            postcard::from_bytes(body).map_err(|error| Error::Malformed(format!("invalid {name}: {error}")))
        }
        Some((version, _)) => {
            Err(Error::Malformed(format!("{name} has format version {version}, expected {FORMAT_VERSION}")))
        }
        None => Err(Error::Malformed(format!("{name} is empty"))),
    }
}
