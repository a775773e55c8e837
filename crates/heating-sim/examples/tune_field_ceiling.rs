//! Prints the contents of `src/field/ceiling.json`.

fn main() {
    println!("{}", pessimist_heating_sim::field::tune_ceiling());
}
