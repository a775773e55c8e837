//! The meaning of a value's status.

use opcua::types::{StatusCode, StatusCodeLimit, SubStatusCode};

/// Fails unless the good `status` says that a sensor's value is its measurement. `is_good` tests only the severity.
pub fn check_measurement(status: StatusCode) -> Result<(), String> {
    use SubStatusCode::*;
    let is_from_source = matches!(
        status.sub_code(),
        Good | GoodOverload
            | GoodSubNormal
            | GoodCascade
            | GoodCascadeInitializationAcknowledged
            | GoodCascadeInitializationRequest
            | GoodCascadeNotInvited
            | GoodCascadeNotSelected
    );
    match status.limit() {
        _ if !is_from_source => Err(format!("the status is {status}, so the value is not measured")),
        StatusCodeLimit::None => Ok(()),
        limit => Err(format!("the status has the limit {limit:?}, so the value does not follow the process")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_limited_edited_or_substituted_value_is_no_measurement() {
        for status in [StatusCode::Good, StatusCode::GoodOverload, StatusCode::GoodCascade] {
            assert_eq!(check_measurement(status), Ok(()), "{status}");
        }
        // The bits 8 and 9 hold the limit if bit 10 marks them as a data value's.
        let limited = [0x500, 0x600, 0x700].map(StatusCode::from);
        let substituted = [
            StatusCode::GoodEdited,
            StatusCode::GoodFaultStateActive,
            StatusCode::GoodLocalOverride,
            StatusCode::GoodNoData,
        ];
        for status in limited.into_iter().chain(substituted) {
            assert!(status.is_good() && check_measurement(status).is_err(), "{status}");
        }
    }
}
