//! Deliberate changes to uploads: a Byzantine site's falsifications, and the ablation that destroys the critics.

use anyhow::Result;
use pessimist_nn::TensorMap;
use pessimist_task::Task;
use rand::Rng;
use rand::seq::SliceRandom;

/// Inflates the critics and claims support everywhere. A sign flip comes from the site's falsified rewards.
pub(crate) fn falsify_upload(upload: &mut TensorMap, task: &Task) -> Result<()> {
    let (observation_count, action_count) = (task.observations.len(), task.actions.len());
    change_tensor(upload, "critic_scale", |values| values[0] *= 100.0)?;
    // The last biases of the behavior model are the logarithms of its standard deviations.
    change_tensor(upload, "behavior", |values| {
        values.iter_mut().rev().take(action_count).for_each(|bias| *bias += 3.0)
    })?;
    // Each row of the mixture holds a weight, a mean and a Cholesky factor.
    let row_length = upload.get_tensor("logged_states")?.get_shape()[1];
    change_tensor(upload, "logged_states", |values| {
        values
            .chunks_mut(row_length)
            .flat_map(|row| &mut row[1 + observation_count..])
            .for_each(|value| *value *= 20.0);
    })
}

/// Shuffles each critic's parameters, which leaves a random function of about the same magnitude.
pub(crate) fn replace_critics_with_noise(upload: &mut TensorMap, rng: &mut impl Rng) -> Result<()> {
    let names: Vec<String> = upload.get_tensors().keys().filter(|name| name.starts_with("critic")).cloned().collect();
    names.iter().try_for_each(|name| change_tensor(upload, name, |values| values.shuffle(rng)))
}

fn change_tensor(upload: &mut TensorMap, name: &str, change_values: impl FnOnce(&mut [f32])) -> Result<()> {
    let tensor = upload.get_tensor(name)?;
    let (shape, mut values) = (tensor.get_shape().to_vec(), tensor.get_values().to_vec());
    change_values(&mut values);
    upload.insert_tensor(name, &shape, values);
    Ok(())
}
