use std::io::BufReader;

use pessimist_import::Row;
use pessimist_task::Task;

use super::*;

const TASK: &str = "name = 'test'
    step_seconds = 300
    discount = 0.9
    observations = [{ name = 'outdoor', min = -40, max = 40 }, { name = 'price', min = 0, max = 99 }]
    actions = [{ name = 'supply', min = 50, max = 120 }]";

/// Replays `history` in a new reader, continues with `text`, and returns the rows.
fn follow_text(history: &RefCell<FeedHistory>, config: &str, text: &str) -> Vec<Row> {
    let reader = RowReader::new(&Task::parse_toml(TASK).unwrap(), &toml::from_str(config).unwrap()).unwrap();
    history.borrow_mut().start_replay();
    let observer = HistoryObserver { history, reload_limits: || None };
    let input = BufReader::new(RecordedInput { input: text.as_bytes(), history });
    reader.follow_observed_stream(input, &observer).unwrap().flatten().collect()
}

/// Returns the last price in `lines`, after the reader was replaced before the last ten and all others became old.
fn read_price_after_change(config: &str, lines: &[String]) -> String {
    let (history, (earlier, later)) = (RefCell::default(), lines.split_at(lines.len() - 10));
    follow_text(&history, config, &earlier.concat());
    let mut history: FeedHistory = history.into_inner();
    std::mem::take(&mut history.recent).into_iter().for_each(|line| history.retain_old_line(line));
    assert!(history.old_lines.len() < 20);
    follow_text(&history.into(), config, &later.concat()).pop().unwrap().observation[1].to_string()
}

#[test]
fn the_next_reader_has_the_held_value_of_the_previous_one() {
    for [outdoor, price] in [["T1", "T2"], ["101", "102"], ["outdoor", "price"]] {
        let config =
            format!("format.columns = {{ outdoor = '{outdoor}', price = {{ tag = '{price}', hold_seconds = 9e6 }} }}");
        // The price changes in step 200. The feed then has a gap or a damaged line in step 300.
        for (gap_length, damaged_tag, expected) in
            [(0, None, "7"), (2, None, "7"), (9, None, "NaN"), (0, Some(price), "NaN"), (0, Some(outdoor), "7")]
        {
            let mut long_lines = vec!["timestamp,tag,value\n".to_string()];
            let mut wide_lines = vec![format!("timestamp,{outdoor},{price}\n")];
            for step in (0..500).filter(|step| !(300..300 + gap_length).contains(step)) {
                let time = 1_700_000_100 + 300 * step;
                let value = [(0, "5"), (200, "7")].iter().find(|change| change.0 == step).map(|change| change.1);
                long_lines.extend(value.map(|value| format!("{time},{price},{value}\n")));
                let tag = if step == 400 { Some(outdoor) } else { damaged_tag.filter(|_| step == 300) };
                long_lines.extend(tag.map(|tag| format!("{time},{tag}\n")));
                long_lines.push(format!("{time},{outdoor},{}\n", step % 30));
                wide_lines.push(format!("{time},{},{}\n", step % 30, value.unwrap_or_default()));
            }
            let context = format!("{price} {gap_length} {damaged_tag:?}");
            assert_eq!(read_price_after_change(&config, &long_lines), expected, "{context}");
            if damaged_tag.is_none() {
                assert_eq!(read_price_after_change(&config, &wide_lines), expected, "{context}");
            }
        }
    }
}

#[test]
fn an_old_line_keeps_its_header() {
    let mut lines = Vec::new();
    for (index, header) in ["outdoor,price", "price,outdoor", "outdoor,price", "price,outdoor"].iter().enumerate() {
        lines.push(format!("timestamp,{header}\n"));
        for step in 200 * index..200 * (index + 1) {
            let mut cells = [(step % 30).to_string(), if step == 300 { "77".into() } else { String::new() }];
            cells.rotate_left(index % 2);
            lines.push(format!("{},{}\n", 1_700_000_100 + 300 * step, cells.join(",")));
        }
    }
    assert_eq!(read_price_after_change("format.columns.price.hold_seconds = 9e6", &lines), "77");
}

#[test]
fn a_replayed_json_row_keeps_its_arrival_time() {
    let history = RefCell::default();
    let text = "{\"outdoor\": 1, \"price\": 2}\n".repeat(3);
    let [first, second] = [&text, ""].map(|text| follow_text(&history, "", text));
    let list_times = |rows: &[Row]| rows.iter().map(|row| row.timestamp).collect::<Vec<_>>();
    assert_eq!((first.len(), list_times(&first)), (3, list_times(&second)));
}

#[test]
fn long_feed_keeps_its_first_and_its_last_header_and_its_newest_rows() {
    let history = RefCell::<FeedHistory>::default();
    for header in ["time,t1,t2\n", "time,flow,t1\n", "time,t2,t1\n"] {
        history.borrow_mut().record_line(header.into());
        let summary = LineSummary { is_header: true, ..LineSummary::default() };
        HistoryObserver { history: &history, reload_limits: || None }.record_summary(summary);
        (0..300_000).for_each(|row| history.borrow_mut().record_line(format!("{},-1.5,{row}\n", 300 * row).into()));
    }
    let text = String::from_utf8(history.borrow().join_lines()).unwrap();
    let headers: Vec<_> = text.lines().filter(|line| line.starts_with("time")).collect();
    assert_eq!(headers, ["time,t1,t2", "time,flow,t1", "time,t2,t1"]);
    assert!(text.ends_with(",299999\n") && text.len() < MAX_RECENT_BYTES + 10_000);
}

/// Returns a long feed of 300 steps with changes, gaps, damaged lines and late lines, which `seed` selects.
fn generate_faulty_lines(seed: u8) -> Vec<String> {
    let (mut lines, mut next_step) = (vec!["tag,timestamp,value\n".to_string()], 0);
    for step in 0..300_u16 {
        let hash = blake3::hash(&[&[seed][..], &step.to_le_bytes()].concat());
        let [event, value, ..] = *hash.as_bytes();
        let format_line =
            |tag: &str, step: u16| format!("{tag},{},{}\n", 1_700_000_100 + 300 * u32::from(step), value % 40);
        match event {
            _ if step < next_step => continue,
            0..4 => next_step = step + u16::from(value % 8),
            4..8 => lines.push(format!("{}\n", &format_line("T2", step)[..1 + usize::from(value % 13)])),
            8..16 => lines.push(format_line("T2", step.saturating_sub(2))),
            16..24 => lines.push(format_line("T2", step)),
            _ => {}
        }
        lines.extend([format_line("T1", step), format_line("supply", step)]);
    }
    lines
}

#[test]
fn a_task_change_in_a_faulty_feed_changes_no_later_row() {
    let config = "format.columns = { outdoor = 'T1', price = { tag = 'T2', hold_seconds = 86400 } }";
    let describe_rows = |rows: Vec<Row>| -> Vec<_> {
        rows.iter().rev().take(10).map(|row| format!("{} {:?}", row.timestamp, row.observation)).collect()
    };
    for seed in 0..100 {
        let lines = generate_faulty_lines(seed);
        let (history, (earlier, later)) = (RefCell::<FeedHistory>::default(), lines.split_at(lines.len() - 30));
        follow_text(&history, config, &earlier.concat());
        let old_count = history.borrow().recent.len() - usize::from(seed);
        let old_lines: Vec<_> = history.borrow_mut().recent.drain(..old_count).collect();
        old_lines.into_iter().for_each(|line| history.borrow_mut().retain_old_line(line));
        let expected = follow_text(&RefCell::default(), config, &lines.concat());
        assert_eq!(describe_rows(follow_text(&history, config, &later.concat())), describe_rows(expected), "{seed}");
    }
}
