//! Prints the contents of `src/field/ceiling.json`.

fn main() {
    println!("{}", pessimist_plant::field::tune_ceiling());
}
