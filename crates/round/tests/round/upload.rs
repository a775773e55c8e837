//! The encoding and the validation of an upload.

use pessimist_learn::{Error, LEARNER_VERSION, RoundPosition, evaluate_upload};
use pessimist_nn::TensorMap;
use pessimist_round::{UploadFile, UploadLayout};
use pessimist_site_policy::GainModel;

use crate::harness::Harness;
use crate::learner_fixture::{Fleet, change_tensor, create_settings, create_task, generate_log};

/// Returns a one-site fleet that has merged three rounds, and its upload for the fourth.
fn train_upload(should_stop: bool) -> (Fleet, UploadFile<'static>) {
    let mut fleet = Fleet::new(&create_task(), &[generate_log(0, 1000, 4.0, 1.0)], create_settings());
    fleet.run_rounds(3, |_, _| ());
    let position = RoundPosition { index_in_run: 3, round_count: 8 };
    let tensors = fleet.learners[0].train_round(&fleet.model, position, &|| should_stop).unwrap();
    (fleet, UploadFile::new(tensors, &GainModel::create_zeros(&create_task())))
}

fn create_layout() -> UploadLayout {
    UploadLayout::new(&create_task(), &create_settings())
}

fn validate_bytes(bytes: &[u8]) -> Result<(), Error> {
    UploadFile::from_bytes(bytes)?.validate_tensors(&create_layout())
}

#[test]
fn validation_accepts_an_upload_and_names_each_defect() {
    let header = Harness::with_open_round(1).create_header(0, 1);
    let upload = train_upload(false).1.with_header(&header);
    let bytes = upload.to_bytes();
    assert!(validate_bytes(&bytes).is_ok() && bytes.len() <= create_layout().get_max_byte_count());
    let decoded = UploadFile::from_bytes(&bytes).unwrap();
    assert_eq!(decoded.decode_header(), Ok(header));
    assert_eq!(decoded.get_learner_version(), Some(LEARNER_VERSION.to_string().as_str()));

    assert!(matches!(validate_bytes(&bytes[..bytes.len() - 1]), Err(Error::Malformed(_))));
    let validate_changed = |change: &dyn Fn(&mut TensorMap)| {
        let mut upload = upload.clone();
        change(&mut upload.tensors);
        validate_bytes(&upload.to_bytes()).unwrap_err()
    };
    let error = validate_changed(&|tensors| change_tensor(tensors, "critic", |_| f32::NAN));
    assert!(matches!(error, Error::NonFinite(message) if message.contains("critic")));
    for name in ["policy", "rows"] {
        let error = validate_changed(&|tensors| tensors.insert_vector(name, vec![0.0]));
        assert!(matches!(error, Error::Malformed(message) if message.contains(name)));
    }
}

#[test]
fn rejection_quotes_a_bounded_part_of_a_tensor_name() {
    let (_, mut upload) = train_upload(false);
    upload.tensors.insert_vector("\x7f".repeat(50_000), vec![0.0]);
    let message = validate_bytes(&upload.to_bytes()).unwrap_err().to_string();
    assert!(message.contains("is not part of the upload layout") && message.len() < 2000, "{}", message.len());
}

#[test]
fn a_round_that_stops_at_once_gives_a_valid_upload() {
    let (fleet, upload) = train_upload(true);
    let bytes = upload.to_bytes();
    validate_bytes(&bytes).unwrap();
    evaluate_upload(&TensorMap::from_bytes(&bytes).unwrap(), "a", &fleet.create_states(3)).unwrap();
}
