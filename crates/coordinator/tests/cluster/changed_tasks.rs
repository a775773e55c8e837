//! The first version of a changed task, which is a new start.

use pessimist_learn::GlobalModel;
use pessimist_ledger::VersionKind;
use pessimist_nn::{Matrix, Policy};
use pessimist_protocol::wire::RunParameters;

use crate::harness::{Cluster, TASK_TEXT};

/// Only a model that has been merged has a coverage.
const CHECK_SCRIPT: &str = "grep -q coverage \"$1\" && ! grep -q '????' \"$1\" && echo 200 || echo 100";
/// The check halves the score of every policy that has this action limit.
const PENALIZED_LIMIT: f32 = f32::from_le_bytes(*b"????");

/// Returns the score and the policy of the last version of `earlier_text`, and of the first version of `current_text`.
async fn change_task(earlier_text: &str, current_text: &str) -> [(f64, Policy); 2] {
    change_task_and_check(earlier_text, current_text, CHECK_SCRIPT).await
}

async fn change_task_and_check(earlier_text: &str, current_text: &str, script: &str) -> [(f64, Policy); 2] {
    let cluster = Cluster::start_with(1, 0, 1, |_| {}).await;
    let start_run = async |text: &str| {
        let parameters = RunParameters { task_text: Some(text.into()), ..Cluster::create_run_parameters(2) };
        cluster.administrator.start_run(parameters, None).await.unwrap().run
    };
    cluster.set_check_behavior(CHECK_SCRIPT);
    let run = start_run(earlier_text).await;
    cluster.complete_round(1).await;
    cluster.complete_round(2).await;
    assert_eq!(cluster.wait_until_finished(run).await.released_version, Some(2));
    cluster.set_check_behavior(script);
    start_run(current_text).await;
    assert_eq!(cluster.wait_until_opened(3).await.base_version, 3);
    let start = cluster.administrator.get_version(3).await.unwrap().manifest;
    assert_eq!((start.kind, start.parent_score), (VersionKind::Initial, None), "it passes for an ordinary version");
    assert!(cluster.administrator.release_version(3).await.is_err());
    assert_eq!(cluster.administrator.get_status().await.unwrap().release.unwrap().version, 2);
    let load_version = async |version| {
        let manifest = cluster.administrator.get_version(version).await.unwrap().manifest;
        let model = GlobalModel::from_bytes(&cluster.administrator.download_model(&manifest).await.unwrap()).unwrap();
        (manifest.score, model.get_policy())
    };
    [load_version(2).await, load_version(3).await]
}

async fn assert_score_is_kept(earlier_text: &str, current_text: &str) {
    let [(parent_score, _), (score, _)] = change_task(earlier_text, current_text).await;
    assert!(score >= 0.98 * parent_score, "the first version lost over 2%: {score} after {parent_score}");
}

fn add_variable(task_text: &str, table: &str) -> String {
    task_text.replace(table, &format!("{table}\nname = 'speed'\nmin = 0.0\nmax = 9.0\n{table}"))
}

fn compute_action(policy: &Policy, observation: &[f32]) -> f32 {
    policy.compute_actions(&Matrix::from_slice(1, observation.len(), observation))[(0, 0)]
}

#[tokio::test]
async fn added_or_newly_optional_observation_keeps_the_score() {
    assert_score_is_kept(TASK_TEXT, &TASK_TEXT.replace("[[actions]]", "optional = true\n[[actions]]")).await;
    assert_score_is_kept(TASK_TEXT, &add_variable(TASK_TEXT, "[[observations]]")).await;
}

/// Replaces `pattern` in a task with the fleet check.
async fn assert_fleet_policy_is_kept(pattern: &str, replacement: &str) {
    let text = TASK_TEXT.split("[reference]").next().unwrap();
    let [(_, parent), (_, first)] = change_task(text, &text.replace(pattern, replacement)).await;
    assert_eq!(compute_action(&first, &[0.05]), compute_action(&parent, &[0.05]), "another policy was not compared");
}

#[tokio::test]
async fn fleet_check_keeps_the_policy_for_the_same_objective() {
    assert_fleet_policy_is_kept("max = 1.0\n[[actions]]", "max = 2.0\n[[actions]]").await;
}

#[tokio::test]
async fn inherited_policy_is_dropped_only_if_the_check_keeps_failing_on_it() {
    let text = TASK_TEXT.replace("discount = 0.9", "discount = 0.8");
    for (failure_count, expected_score) in [(3, 200.0), (6, 100.0)] {
        let script = format!(
            "grep -q coverage \"$1\" && echo >> state/calls && test $(wc -l < state/calls) -le {failure_count} && exit 1
            {CHECK_SCRIPT}"
        );
        assert_eq!(change_task_and_check(TASK_TEXT, &text, &script).await[1].0, expected_score);
    }
}

#[tokio::test]
async fn wider_range_does_not_change_the_inherited_policy() {
    let text = TASK_TEXT.replace("max = 1.0\n[reference]", "max = -0.5\n[reference]");
    let [(_, parent), (_, first)] = change_task(&text, TASK_TEXT).await;
    let observations = Matrix::from_fn(201, 1, |row, _| 0.01 * row as f32 - 1.0);
    assert_eq!(first.compute_actions(&observations), parent.compute_actions(&observations));
}

#[tokio::test]
async fn inherited_policy_is_clamped_to_a_narrower_range() {
    let text = TASK_TEXT.replace("max = 1.0\n[reference]", "max = -0.5\n[reference]");
    let [(_, parent), (_, first)] = change_task(TASK_TEXT, &text).await;
    assert!(compute_action(&parent, &[0.05]) > -0.5);
    assert_eq!(compute_action(&first, &[0.05]), -0.5);
}

#[tokio::test]
async fn change_that_the_previous_policy_cannot_follow_is_a_new_start_that_is_never_released() {
    let narrower_text = TASK_TEXT.replace("max = 1.0\n[reference]", &format!("max = {PENALIZED_LIMIT}\n[reference]"));
    let constrained_text = format!("{TASK_TEXT}[[constraints]]\nname = 'limit'\nexpression = 'position'\nmax = 0.5");
    for (earlier_text, current_text) in [
        (TASK_TEXT, &*narrower_text),
        (TASK_TEXT, &constrained_text),
        (&add_variable(TASK_TEXT, "[[observations]]"), TASK_TEXT),
        (TASK_TEXT, &add_variable(TASK_TEXT, "[[actions]]")),
    ] {
        assert_eq!(change_task(earlier_text, current_text).await.map(|(score, _)| score), [200.0, 100.0]);
    }
    let fleet_text = TASK_TEXT.split("[reference]").next().unwrap();
    assert_eq!(change_task(fleet_text, &fleet_text.replace("discount = 0.9", "discount = 0.8")).await[1].0, -1.0);
}

/// See `journal/bugs/fixed/cluster/bug-per-site-constraint-keeps-policy.md`.
#[tokio::test]
async fn constraint_that_becomes_per_site_is_a_new_start() {
    let text = format!("{TASK_TEXT}[[constraints]]\nname = 'limit'\nexpression = 'position'\nmax = 5.0\n");
    let fleet_text = text.replace(&TASK_TEXT[TASK_TEXT.find("[reference]").unwrap()..], "");
    for text in [text, fleet_text] {
        let [(_, parent), (_, first)] = change_task(&text, &format!("{text}per_site = true")).await;
        assert_ne!(compute_action(&first, &[0.05]), compute_action(&parent, &[0.05]), "the run continues the policy");
    }
}
