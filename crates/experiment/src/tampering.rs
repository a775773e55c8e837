//! A Byzantine site's falsifications of its uploads.

use anyhow::Result;
use pessimist_nn::TensorMap;
use pessimist_task::Task;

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

fn change_tensor(upload: &mut TensorMap, name: &str, change_values: impl FnOnce(&mut [f32])) -> Result<()> {
    let tensor = upload.get_tensor(name)?;
    let (shape, mut values) = (tensor.get_shape().to_vec(), tensor.get_values().to_vec());
    change_values(&mut values);
    upload.insert_tensor(name, &shape, values);
    Ok(())
}
