use tokio::net::TcpListener;
use tokio_util::sync::CancellationToken;

use super::*;

const TASK_TEXT: &str = r#"
    name = "test"
    step_seconds = 300
    discount = 0.9
    running = "burner"
    inputs = [{ name = "burner", min = 0, max = 1 }]
    observations = [{ name = "flow", min = 0, max = 3 }]
    actions = [{ name = "setpoint", min = 60, max = 120 }]
    constraints = [{ name = "pump_capacity", expression = "flow", max = 1.2 }]
"#;

fn create_controller(task_text: &str, directory: &Path) -> Controller {
    let task = Task::parse_toml(task_text).unwrap();
    let site = SiteConfig { data_directory: directory.into(), ..SiteConfig::default() };
    let policy_path = &directory.join("policy.onnx");
    let inputs = ControlInputs { task: &task, site: &site, config_path: Path::new(""), policy_path };
    std::fs::create_dir_all(inputs.get_state_directory()).unwrap();
    let tags = ["flow", "burner", "setpoint", "reward"].map(String::from);
    Controller::new(&inputs, PlantMode::Control, None, tags.iter()).unwrap()
}

/// The poll starts `seconds` after the first step, and its reads take `read_seconds`.
fn send_poll(controller: &mut Controller, [seconds, read_seconds]: [i64; 2], flow: f64, burner: f64) -> Update {
    let readings = [("flow", flow), ("burner", burner), ("setpoint", 90.0), ("reward", -1.0)];
    let now = Timestamp::from_second(1_700_006_400 + seconds).unwrap();
    let readings = readings.map(|(tag, value)| (tag, Ok(value)));
    controller.handle_poll(now, SignedDuration::from_secs(read_seconds), &readings, None).unwrap()
}

fn describe_fallbacks(controller: &Controller) -> String {
    let state = serde_json::to_value(controller.live.advisor.get_advisor().get_supervisor_state()).unwrap();
    let accounts = &state["series"][""];
    format!("{} {}", accounts["fallback_step_count"], accounts["fallback_cause"])
}

#[test]
fn the_mode_control_declines_every_step_until_a_proposed_idle_value_is_confirmed() {
    let signals_text = "columns.flow = { kind = 'sample', max_constant_seconds = 21600, rests_at = [0] }";
    for (mode, is_declared, is_declined) in
        [(PlantMode::Control, false, true), (PlantMode::Control, true, false), (PlantMode::Advice, false, false)]
    {
        let directory = tempfile::tempdir().unwrap();
        let task_text = format!("{TASK_TEXT}\n[signals]\n{}", if is_declared { signals_text } else { "" });
        let mut controller = create_controller(&task_text, directory.path());
        controller.live.mode = mode;
        controller.reader.set_proposed_signals(&toml::from_str(signals_text).unwrap());
        let values = [("flow", 0.9), ("burner", 1.0), ("setpoint", 90.0)];
        let row = controller.reader.push_values(Timestamp::from_second(1_700_006_400).unwrap(), "", &values);
        let previous_step = PreviousStep::Polled { is_reward_measurable: true, violation: None };
        let problem = controller.live.complete_row(&controller.reader, row, None, previous_step).problem;
        assert_eq!(problem.is_some_and(|problem| problem.starts_with("signals.columns.flow.rests_at")), is_declined);
    }
}

#[test]
fn restart_in_the_step_after_a_late_mount_keeps_a_frozen_sensor() {
    let task_text = format!("{TASK_TEXT}\nsignals.columns.flow.max_constant_seconds = 21600");
    let [disk, mount_point] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let compute_flow = |step: i64| if step < 80 { 0.8 + 0.01 * (step % 23) as f64 } else { 0.905 };
    let run_steps = |controller: &mut Controller, steps: std::ops::Range<i64>| {
        for step in steps {
            send_poll(controller, [300 * step, 0], compute_flow(step), 1.0);
        }
    };
    let mut controller = create_controller(&task_text, disk.path());
    run_steps(&mut controller, 0..160);
    controller.save_state().unwrap();

    let mut controller = create_controller(&task_text, mount_point.path());
    run_steps(&mut controller, 160..162);
    for name in ["policy.supervisor.json", "policy.monitors.json"] {
        std::fs::rename(disk.path().join(name), mount_point.path().join(name)).unwrap();
    }
    run_steps(&mut controller, 162..163);
    controller.save_state().unwrap();
    drop(controller);

    let mut controller = create_controller(&task_text, mount_point.path());
    let timestamp = controller.record.get_pending_row().unwrap().timestamp + controller.step;
    let row = controller.reader.push_values(timestamp, "", &[("flow", 0.905), ("burner", 1.0), ("setpoint", 90.0)]);
    assert!(row.problem.as_ref().unwrap().starts_with("flow is frozen at 0.905;"), "{row:?}");
}

fn send_polls(directory: &Path, polls: &[(i64, f64)]) -> Controller {
    let mut controller = create_controller(TASK_TEXT, directory);
    for &(seconds, flow) in polls {
        send_poll(&mut controller, [seconds, 0], flow, 1.0);
    }
    controller
}

/// Returns the minute of each recorded row.
fn list_recorded_minutes(directory: &Path) -> Vec<i8> {
    let path = std::fs::read_dir(directory.join("recorded")).unwrap().next().unwrap().unwrap().path();
    let text = std::fs::read_to_string(path).unwrap();
    text.lines().skip(2).map(|line| line[14..16].parse().unwrap()).collect()
}

/// Returns a controller that got `later_polls` in the empty `mount_point`, before the disk of the one that got
/// `earlier_polls` appeared there.
fn start_before_mount(mount_point: &Path, earlier_polls: &[(i64, f64)], later_polls: &[(i64, f64)]) -> Controller {
    let disk = mount_point.with_extension("disk");
    send_polls(mount_point, earlier_polls).save_state().unwrap();
    std::fs::rename(mount_point, &disk).unwrap();
    let controller = send_polls(mount_point, later_polls);
    std::fs::remove_dir_all(mount_point).unwrap();
    std::fs::rename(&disk, mount_point).unwrap();
    controller
}

#[test]
fn late_mount_continues_a_fallback_across_a_gap() {
    // The stored fallback has run for steps 0 and 1. Each case has the steps and flows before the mount, and the
    // number of fallback steps that remain after them. Steps that the disk's journal lacks do not shorten it.
    for (steps, expected_count) in [
        (&[(2, 1.0)][..], 10),
        (&[(14, 1.0)], 10),
        (&[(-20, 1.0), (-19, 1.0)], 10),
        (&[(2, 1.0), (50, 1.0), (51, 1.0)], 10),
        (&[(14, 1.5)], 11),
        (&(14..26).map(|step| (step, 1.0)).collect::<Vec<_>>(), 10),
    ] {
        let directory = tempfile::tempdir().unwrap();
        let polls: Vec<_> = steps.iter().map(|&(step, flow)| (300 * step, flow)).collect();
        let mut controller = start_before_mount(&directory.path().join("data"), &[(0, 1.5), (300, 1.0)], &polls);
        let next_seconds = polls.last().unwrap().0 + 300;
        send_poll(&mut controller, [next_seconds, 0], 1.0, 1.0);
        let count: usize = describe_fallbacks(&controller).split(' ').next().unwrap().parse().unwrap();
        assert_eq!(count, expected_count, "remaining fallback steps after {steps:?}");
    }
}

/// Like a mount, this leaves the files that `mount_point` led to where they are.
fn mount_disk(mount_point: &Path, disk_name: &str) {
    std::fs::create_dir_all(mount_point.with_file_name(disk_name)).unwrap();
    let link = mount_point.with_extension("new");
    std::os::unix::fs::symlink(disk_name, &link).unwrap();
    std::fs::rename(link, mount_point).unwrap();
}

fn create_modbus_site(data_directory: &Path, listener: &TcpListener) -> SiteConfig {
    let address = listener.local_addr().unwrap();
    let mut config_text = format!("poll_seconds = 0.01\nmodbus = {{ address = '{address}', unit_id = 1 }}\n");
    for (index, tag) in ["flow", "burner", "setpoint", "reward"].iter().enumerate() {
        config_text += &format!("read.{tag} = {{ input = {index}, type = 'i16' }}\n");
    }
    let control = toml::from_str(&config_text).unwrap();
    SiteConfig { data_directory: data_directory.into(), control, ..SiteConfig::default() }
}

#[tokio::test]
async fn enrolled_site_writes_nothing_before_a_late_mount_and_continues_the_disks_pending_row() {
    let (directory, listener) = (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let mount_point = directory.path().join("data");
    let site = create_modbus_site(&mount_point, &listener);
    mount_disk(&mount_point, "disk");
    pessimist_site_store::PolicyStore::new(&site).initialize_site().unwrap();
    drop(send_polls(&mount_point, &[(0, 1.0), (300, 1.0), (400, 1.5)]));
    // The agent has started in the mount point.
    mount_disk(&mount_point, "root");
    std::fs::write(mount_point.join("history.jsonl"), "").unwrap();

    let (task, policy_path) = (Task::parse_toml(TASK_TEXT).unwrap(), &mount_point.join("policy.onnx"));
    let inputs = ControlInputs { task: &task, site: &site, config_path: Path::new(""), policy_path };
    let mut limits_watcher = None;
    let shutdown = CancellationToken::new();
    // The service runs first, until it waits.
    let (result, ()) = tokio::join!(biased; crate::run_control(&inputs, &mut limits_watcher, &shutdown), async {
        assert_eq!(std::fs::read_dir(&mount_point).unwrap().count(), 1, "the service wrote to the mount point");
        mount_disk(&mount_point, "disk");
        listener.accept().await.unwrap();
        shutdown.cancel();
    });
    result.unwrap();
    let controller = send_polls(&mount_point, &[(600, 1.0), (900, 1.0)]);
    assert_eq!(list_recorded_minutes(&mount_point), [0, 5, 10]);
    assert!(describe_fallbacks(&controller).contains("pump_capacity is 1.5"));
}

#[tokio::test]
async fn late_mount_keeps_the_lock_against_a_second_service() {
    let (directory, listener) = (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let mount_point = directory.path().join("data");
    mount_disk(&mount_point, "root");
    let site = create_modbus_site(&mount_point, &listener);
    let (task, policy_path) = (Task::parse_toml(TASK_TEXT).unwrap(), &mount_point.join("policy.onnx"));
    let inputs = ControlInputs { task: &task, site: &site, config_path: Path::new(""), policy_path };
    let mut limits_watcher = None;
    let (first_shutdown, second_shutdown) = (CancellationToken::new(), CancellationToken::new());
    second_shutdown.cancel();
    let start_second_service = async {
        listener.accept().await.unwrap();
        assert!(crate::run_control(&inputs, &mut None, &second_shutdown).await.is_err());
        mount_disk(&mount_point, "disk");
        // Between these connections, the first service runs a whole iteration on the mounted disk.
        for _ in 0..2 {
            listener.accept().await.unwrap();
        }
        crate::run_control(&inputs, &mut None, &second_shutdown).await
    };
    tokio::select! {
        result = crate::run_control(&inputs, &mut limits_watcher, &first_shutdown) => panic!("the first service ended: {result:?}"),
        result = start_second_service => assert!(result.is_err(), "a second service started after the mount"),
    }
}

#[test]
fn earlier_or_partial_copy_of_the_pending_row_repeats_no_row_and_no_fallback() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("control/pending-row.json");
    let mut controller = send_polls(directory.path(), &[(0, 1.0), (100, 1.5)]);
    let copy = std::fs::read(&path).unwrap();
    send_poll(&mut controller, [300, 0], 1.0, 1.0);
    let expected = describe_fallbacks(&controller).replacen("12", "9", 1);
    for (seconds, length) in [(600, copy.len()), (900, copy.len() / 2), (1200, copy.len())] {
        std::fs::write(&path, &copy[..length]).unwrap();
        send_poll(&mut controller, [seconds, 0], 1.0, 1.0);
    }
    assert_eq!(describe_fallbacks(&controller), expected);
    assert_eq!(list_recorded_minutes(directory.path()), [0, 5, 10, 15]);
}

#[test]
fn violation_that_trips_the_plant_starts_the_fallback() {
    for stopped_flow in [0.0, 1.4] {
        let directory = tempfile::tempdir().unwrap();
        let mut controller = create_controller(TASK_TEXT, directory.path());
        for (seconds, flow, burner) in [(0, 1.0, 1.0), (200, 1.5, 1.0), (300, stopped_flow, 0.0)] {
            send_poll(&mut controller, [seconds, 0], flow, burner);
        }
        let fallbacks = describe_fallbacks(&controller);
        assert!(fallbacks.contains("pump_capacity is 1.5"), "{fallbacks}");
    }
}

#[test]
fn violation_in_a_step_without_a_decision_starts_the_fallback() {
    let polls = [(0, 1.0), (460, 1.0), (500, 1.5), (590, 1.0), (600, 1.0)];
    // After an outage, and at the first start.
    for polls in [&polls[..], &polls[1..]] {
        let directory = tempfile::tempdir().unwrap();
        let mut controller = create_controller(TASK_TEXT, directory.path());
        for &(seconds, flow) in polls {
            send_poll(&mut controller, [seconds, 0], flow, 1.0);
        }
        let fallbacks = describe_fallbacks(&controller);
        assert!(fallbacks.contains("pump_capacity is 1.5"), "{fallbacks}");
    }
}

#[test]
fn difference_fails_between_steps_only_if_it_does_over_one_step() {
    let task_text = TASK_TEXT
        .replace(r#""flow", max = 1.2"#, r#""flow - lag(flow, 1)", min = 0.25, max = 0.35"#)
        .replace(r#"running = "burner""#, r#"running = "flow - lag(flow, 1) > 0.2""#);
    let directory = tempfile::tempdir().unwrap();
    let mut controller = create_controller(&task_text, directory.path());
    for seconds in (0..=1200).step_by(60) {
        let update = send_poll(&mut controller, [seconds, 0], seconds as f64 / 1000.0, 1.0);
        assert!(seconds < 300 || seconds % 300 == 0 || matches!(update, Update::Keep), "{seconds}");
    }
    assert!(!describe_fallbacks(&controller).contains("pump_capacity"));
    let update = send_poll(&mut controller, [1260, 0], 1.7, 1.0);
    assert!(matches!(update, Update::Replace(Err(cause)) if cause.starts_with("pump_capacity is 0.5")));
}

#[test]
fn violation_in_a_start_up_step_that_running_excludes_starts_no_fallback() {
    let task_text = TASK_TEXT.replace(r#"running = "burner""#, r#"running = "min(burner, lag(burner, 1)) > 0""#);
    for (surge_seconds, is_counted) in [(660, false), (960, true)] {
        let directory = tempfile::tempdir().unwrap();
        let mut controller = create_controller(&task_text, directory.path());
        for seconds in (0..=1200).step_by(60) {
            let flow = if seconds == surge_seconds { 1.5 } else { 1.0 };
            send_poll(&mut controller, [seconds, 0], flow, f64::from(seconds >= 600));
        }
        assert_eq!(describe_fallbacks(&controller).contains("pump_capacity"), is_counted, "{surge_seconds}");
    }
}

#[test]
fn stalled_read_is_not_recorded_as_the_start_of_its_step_but_a_steadily_slow_one_is() {
    let directory = tempfile::tempdir().unwrap();
    let mut controller = create_controller(&TASK_TEXT.replace("= 300", "= 60"), directory.path());
    for (step, (read_seconds, expected)) in
        (0..).zip([(0, "1"), (8, "unavailable"), (0, "1"), (8, "unavailable"), (7, "1"), (8, "1")])
    {
        send_poll(&mut controller, [60 * step, read_seconds], 1.0, 1.0);
        assert_eq!(controller.record.get_pending_row().unwrap().cells["flow"], expected, "{step}");
    }
}

/// Returns the cells of `column` in the recorded rows.
fn list_recorded_cells(directory: &Path, column: &str) -> Vec<String> {
    let path = std::fs::read_dir(directory.join("recorded")).unwrap().next().unwrap().unwrap().path();
    let mut reader = csv::ReaderBuilder::new().has_headers(false).flexible(true).from_path(path).unwrap();
    let rows: Vec<_> = reader.records().skip(1).map(Result::unwrap).collect();
    let index = rows[0].iter().position(|name| name == column).unwrap();
    rows[1..].iter().map(|row| row[index].into()).collect()
}

#[test]
fn a_setpoint_that_changes_across_a_restart_has_no_mean() {
    for (earlier_setpoint, expected) in [(90.0, "90"), (70.0, "unavailable")] {
        let directory = tempfile::tempdir().unwrap();
        let readings = [("flow", 1.0), ("burner", 1.0), ("setpoint", earlier_setpoint), ("reward", -1.0)];
        let (now, readings) =
            (Timestamp::from_second(1_700_006_400).unwrap(), readings.map(|(tag, value)| (tag, Ok(value))));
        create_controller(TASK_TEXT, directory.path()).handle_poll(now, SignedDuration::ZERO, &readings, None).unwrap();
        send_polls(directory.path(), &[(260, 1.0), (300, 1.0)]);
        assert_eq!(list_recorded_cells(directory.path(), "setpoint"), [expected]);
    }
}

#[test]
fn the_tags_of_another_task_are_recorded_and_their_failures_end_no_decision() {
    let directory = tempfile::tempdir().unwrap();
    let next_text = TASK_TEXT
        .replace("observations = [", "columns.reward = 'net'\nobservations = [{ name = 'wind', min = 0, max = 9 },")
        .replace("actions = [", "actions = [{ name = 'valve', min = 0, max = 9 },");
    pessimist_site_store::record_task(directory.path(), &next_text, None);
    let mut controller = create_controller(TASK_TEXT, directory.path());
    for index in 0..5 {
        let (value, is_step_start) = (f64::from(index), index % 2 == 0);
        let values = [("flow", 1.0), ("burner", 1.0), ("setpoint", 90.0), ("reward", -1.0), ("net", -value)];
        let mut readings = values.map(|(tag, value)| (tag, Ok(value))).to_vec();
        readings.push(("valve", Ok(f64::from((index + 1) / 2))));
        readings.push(("wind", if is_step_start { Ok(value) } else { Err("the status is Bad".into()) }));
        let now = Timestamp::from_second(1_700_006_400 + 150 * i64::from(index)).unwrap();
        let update = controller.handle_poll(now, SignedDuration::ZERO, &readings, None).unwrap();
        assert!(is_step_start || matches!(update, Update::Keep));
    }
    let cells = ["wind", "valve", "net"].map(|column| list_recorded_cells(directory.path(), column));
    assert_eq!(cells, [["0", "2"], ["1", "2"], ["-2", "-4"]]);
}
