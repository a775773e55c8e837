//! Charts as inline SVG. Coordinates are percentages, so a chart fits any width and its text keeps its size.

use jiff::Timestamp;
use maud::{Markup, html};

pub const SECONDS_PER_DAY: f64 = 86_400.0;

pub enum Shape {
    Line(Vec<[f64; 2]>),
    Points(Vec<[f64; 2]>),
    /// Each entry is x, the lowest y and the highest y.
    Band(Vec<[f64; 3]>),
    /// A horizontal line.
    Level(f64),
}

impl Shape {
    fn get_class(&self) -> &'static str {
        match self {
            Self::Line(_) => "series",
            Self::Points(_) => "points",
            Self::Band(_) => "band",
            Self::Level(_) => "level",
        }
    }

    fn list_vertices(&self) -> Vec<[f64; 2]> {
        match self {
            Self::Line(points) | Self::Points(points) => points.clone(),
            Self::Band(ranges) => {
                let lower_edge = ranges.iter().map(|&[x, lower, _]| [x, lower]);
                lower_edge.chain(ranges.iter().rev().map(|&[x, _, upper]| [x, upper])).collect()
            }
            Self::Level(y) => vec![[f64::NEG_INFINITY, *y], [f64::INFINITY, *y]],
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum Scale {
    Real,
    Integer,
    /// Days since the Unix epoch.
    Date,
}

pub struct Chart<'a> {
    pub x_label: &'a str,
    pub x_scale: Scale,
    pub y_label: &'a str,
    /// Each layer's legend entry, which may be empty, its CSS class and its shape.
    pub layers: Vec<(&'a str, &'a str, Shape)>,
}

struct Axis {
    min: f64,
    max: f64,
}

impl Axis {
    /// Returns `None` if no value is finite.
    fn from_values(values: impl Iterator<Item = f64> + Clone) -> Option<Self> {
        let values = values.filter(|value| value.is_finite());
        let (min, max) = (values.clone().reduce(f64::min)?, values.reduce(f64::max)?);
        let margin = if max - min > 1e-6 * max.abs() { 0.04 * (max - min) } else { 0.5_f64.max(1e-5 * max.abs()) };
        Some(Self { min: min - margin, max: max + margin })
    }

    fn compute_percent(&self, value: f64) -> f64 {
        100.0 * ((value - self.min) / (self.max - self.min)).clamp(0.0, 1.0)
    }

    /// Returns up to `max_count` round values in the range, at least `min_step` apart.
    fn list_ticks(&self, max_count: f64, min_step: f64) -> Vec<f64> {
        let rough_step = ((self.max - self.min) / max_count).max(min_step);
        let power = 10f64.powf(rough_step.log10().floor());
        let factor = [1.0, 2.0, 5.0].into_iter().find(|factor| factor * power >= rough_step).unwrap_or(10.0);
        let step = factor * power;
        ((self.min / step).ceil() as i64..=(self.max / step).floor() as i64).map(|index| index as f64 * step).collect()
    }
}

pub fn render_chart(Chart { x_label, x_scale, y_label, mut layers }: Chart) -> Markup {
    layers.retain(|(.., shape)| !shape.list_vertices().is_empty());
    let vertices: Vec<_> = layers.iter().flat_map(|(.., shape)| shape.list_vertices()).collect();
    let [Some(x_axis), Some(y_axis)] = [0, 1].map(|index| Axis::from_values(vertices.iter().map(|point| point[index])))
    else {
        return html! { p.note { "There is nothing to plot yet." } };
    };
    let format_x = |x| format!("{:.2}", x_axis.compute_percent(x));
    let format_y = |y| format!("{:.2}", 100.0 - y_axis.compute_percent(y));
    let format_tick = |x: f64| match Timestamp::from_second((x * SECONDS_PER_DAY) as i64) {
        Ok(time) if x_scale == Scale::Date => time.strftime("%-d %b %y").to_string(),
        _ => (x as f32).to_string(),
    };
    let x_tick_count = if x_scale == Scale::Date { 4.0 } else { 7.0 };
    html! {
        figure {
            .legend {
                b { (y_label) }
                @for (label, class, shape) in layers.iter().filter(|(label, ..)| !label.is_empty()) {
                    span { i class={ (class) " " (shape.get_class()) } {} (label) }
                }
            }
            svg.chart role="img" aria-label={ (y_label) " by " (x_label) } {
                @for tick in y_axis.list_ticks(7.0, 0.0) {
                    @let y = format_y(tick) + "%";
                    line x2="100%" y1=(y) y2=(y) {}
                    text x="-8" y=(y) dy="4" text-anchor="end" { (tick as f32) }
                }
                @for tick in x_axis.list_ticks(x_tick_count, f64::from(x_scale != Scale::Real)) {
                    text x={ (format_x(tick)) "%" } y="100%" dy="18" text-anchor="middle" { (format_tick(tick)) }
                }
                @for (_, class, shape) in &layers {
                    g class={ (class) " " (shape.get_class()) } {
                        @if let Shape::Points(points) = shape {
                            @for &[x, y] in points { circle cx={ (format_x(x)) "%" } cy={ (format_y(y)) "%" } r="3" {} }
                        } @else {
                            @let points = html! {
                                @for [x, y] in shape.list_vertices() { (format_x(x)) "," (format_y(y)) " " }
                            };
                            svg viewBox="0 0 100 100" preserveAspectRatio="none" {
                                @if let Shape::Band(_) = shape { polygon points=(points) {} } @else
                                { polyline points=(points) {} }
                            }
                        }
                    }
                }
            }
            figcaption { (x_label) }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ticks_are_round_values() {
        let axis = Axis::from_values([-120.0, f64::INFINITY, -105.0].into_iter()).unwrap();
        assert_eq!(axis.list_ticks(7.0, 0.0), [-120.0, -115.0, -110.0, -105.0]);
    }

    #[test]
    fn constant_values_are_centered() {
        for y in [0.0, -3.0, 1e20] {
            let layers = vec![("", "", Shape::Points(vec![[1.0, y]]))];
            let svg = render_chart(Chart { x_label: "", x_scale: Scale::Integer, y_label: "", layers }).into_string();
            assert!(svg.contains(r#"cx="50.00%" cy="50.00%""#), "{svg}");
        }
    }
}
