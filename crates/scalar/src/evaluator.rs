//! Calling a function for one row at a time, for a caller that has no batches.

use std::sync::Arc;

use trefoil_model::{DateOrder, ErrorKind, Result};

use crate::function::{Body, Context};
use crate::text::Letters;
use crate::{Argument, Call, Function, Type, Value, Zone, cast, to_array};

/// One call in a query. It keeps its compiled patterns from row to row.
pub struct Evaluator {
    function: &'static Function,
    context: Context,
    zone: Arc<str>,
}

impl Evaluator {
    /// For a call whose arguments will have been converted as it says.
    pub fn new(call: &Call, zone: &Arc<str>) -> Result<Self> {
        // Functions see a decimal as the double that it is held in.
        let held = |&ty: &Type| if ty == Type::Decimal { Type::Float8 } else { ty };
        let (types, result) = (call.arguments.iter().map(held).collect(), held(&call.result));
        let context = Context::new(Zone::of_connection(zone)?, types, result);
        Ok(Self { function: call.function, context, zone: zone.clone() })
    }

    /// For a cast between two different types.
    pub fn of_cast(from: Type, to: Type, zone: &Arc<str>, order: DateOrder) -> Result<Self> {
        let impossible =
            || ErrorKind::CannotCoerce.error(format!("cannot cast type {from} to {to}"));
        from.coercion(to).ok_or_else(impossible)?;
        Self::new(
            &Call { function: cast(from, to, order), arguments: vec![from], result: to },
            zone,
        )
    }

    /// The same call in the C collation, in which only ASCII has letters.
    pub fn in_c_collation(mut self) -> Self {
        self.context.letters = Letters::Ascii;
        self
    }

    /// The result for one row.
    pub fn evaluate(&self, values: &[Value]) -> Result<Value<'static>> {
        let array =
            |value: &Value, ty: Type| to_array(std::slice::from_ref(value), &ty.arrow(&self.zone));
        match self.function.body {
            _ if self.function.is_strict() && values.iter().any(Value::is_null) => Ok(Value::Null),
            Body::Strict(body) | Body::Lenient(body) => {
                let result = body(values, &self.context)?;
                // A whole number is only checked against its type's range on its way into an array.
                if matches!(result, Value::Int(_)) {
                    array(&result, self.context.result)?;
                }
                Ok(result)
            }
            _ => {
                let types = &self.context.types;
                let argument =
                    |(value, &ty)| Ok(Argument { values: array(value, ty)?, is_constant: false });
                let arguments = values.iter().zip(types).map(argument).collect::<Result<_>>()?;
                let results = self.function.call(arguments, types.clone(), 1, &self.zone)?;
                Ok(Value::all_of(&results)?.pop().into())
            }
        }
    }
}
