//! Limits the length of a list while it is parsed. An empty item has 3 bytes of JSON, but takes 24 or more in memory.

use std::fmt;
use std::marker::PhantomData;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};

struct ListVisitor<T>(usize, PhantomData<T>);

impl<'de, T: Deserialize<'de>> Visitor<'de> for ListVisitor<T> {
    type Value = Vec<T>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "a list of at most {} items", self.0)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut sequence: A) -> Result<Vec<T>, A::Error> {
        let mut items = Vec::new();
        while let Some(item) = sequence.next_element()? {
            if items.len() == self.0 {
                return Err(A::Error::custom(format!("the list has more than {} items", self.0)));
            }
            items.push(item);
        }
        Ok(items)
    }
}

pub fn deserialize_list<'de, D: Deserializer<'de>, T: Deserialize<'de>, const MAX_COUNT: usize>(
    deserializer: D,
) -> Result<Vec<T>, D::Error> {
    deserializer.deserialize_seq(ListVisitor(MAX_COUNT, PhantomData))
}
