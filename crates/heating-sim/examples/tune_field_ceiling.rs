//! Prints the contents of `src/field/oracle.json`.

fn main() {
    println!("{}", pessimist_heating_sim::field::tune_oracle());
}
