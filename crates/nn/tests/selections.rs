//! Copies of a matrix's rows and columns, and networks of selected inputs.

use pessimist_nn::{Architecture, Matrix, Mlp, Precision, create_trainer};
use rand::SeedableRng;
use rand::rngs::StdRng;

#[test]
fn whole_rows_are_copied_in_runs_and_singly() {
    let source = Matrix::from_fn(6, 2, |row, column| (10 * row + column) as f32);
    let (indices, mut copy) = ([3, 4, 5, 0, 1, 1, 4], source.clone());
    copy.gather_rows(&source, &indices, 2);
    assert_eq!(copy, Matrix::from_fn(indices.len(), 2, |index, column| source[(indices[index], column)]));
}

#[test]
fn a_network_of_selected_inputs_learns_what_the_whole_one_does_on_masked_inputs() {
    let indices = [0, 2, 3, 6];
    let inputs =
        Matrix::from_fn(
            100,
            7,
            |row, column| if indices.contains(&column) { ((7 * row + column) as f32).sin() } else { 0.0 },
        );
    let train_network = |mut network: Mlp, inputs: &Matrix| {
        let mut trainer = create_trainer(network.get_architecture(), Precision::F32, 1);
        for _ in 0..3 {
            let output = trainer.run_forward(&network, inputs).clone();
            trainer.descend_gradient(&mut network, &output, 0.01);
        }
        network
    };
    let mut network = Mlp::new(Architecture::new(7, &[9, 5], 2), &mut StdRng::seed_from_u64(0)).unwrap();
    let expected = train_network(network.clone(), &inputs);
    assert_ne!(network, expected);
    network
        .assign_selection(&indices, &train_network(network.select_inputs(&indices), &inputs.select_columns(&indices)));
    assert_eq!(network, expected);
}
