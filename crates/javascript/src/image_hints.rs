//! Predicts from a script's source what QuickJS would create anew in every run, so that
//! prelude/warm-up.js can add it to the heap image. A wrong prediction changes no result.

use std::collections::BTreeSet;

use oxc::ast::AstKind;
use oxc::ast::ast::Program;
use oxc::ast_visit::Visit;
use serde::{Deserialize, Serialize};

/// Each key takes about 300 bytes of the image.
const MAX_TOTAL_KEY_COUNT: usize = 256;
const MAX_KEYS_PER_OBJECT: usize = 16;
const MAX_MEMBER_NAME_COUNT: usize = 512;
const MAX_NAME_BYTES: usize = 32;

#[derive(Default, Serialize, Deserialize)]
pub struct ImageHints {
    /// The names that follow a dot.
    pub member_names: BTreeSet<String>,
    /// The keys of object literals and of payloads, in order.
    pub key_lists: BTreeSet<Vec<String>>,
    key_count: usize,
}

impl ImageHints {
    pub fn add_member_names(&mut self, javascript: &str) {
        for text in javascript.split('.').skip(1) {
            let length = text.bytes().take_while(u8::is_ascii_alphanumeric).count();
            if length <= MAX_NAME_BYTES && self.member_names.len() < MAX_MEMBER_NAME_COUNT {
                self.member_names.insert(text[..length].to_owned());
            }
        }
    }

    pub fn add_key_list(&mut self, keys: impl Iterator<Item = impl Into<String>>) {
        let max_count = MAX_KEYS_PER_OBJECT.min(MAX_TOTAL_KEY_COUNT - self.key_count);
        let keys = keys.take(max_count).map(Into::into);
        let keys: Vec<String> = keys.take_while(|key| key.len() <= MAX_NAME_BYTES).collect();
        let key_count = keys.len();
        if self.key_lists.insert(keys) {
            self.key_count += key_count;
        }
    }
}

pub fn list_object_literals(program: &Program) -> BTreeSet<Vec<String>> {
    let mut hints = ImageHints::default();
    hints.visit_program(program);
    hints.key_lists
}

impl<'a> Visit<'a> for ImageHints {
    fn enter_node(&mut self, node: AstKind<'a>) {
        if let AstKind::ObjectExpression(object) = node {
            self.add_key_list(object.properties.iter().map_while(|property| {
                property
                    .as_property()
                    .filter(|property| !property.value.is_function())?
                    .key
                    .static_name()
            }));
        }
    }
}
